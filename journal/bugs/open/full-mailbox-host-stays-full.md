# Anyone can fill a mailbox host, which then stays full

Status: open

- **Found by:** models comparing the code with the source of fjall, and reading the journal.
- **Symptom:** Below `min_free_bytes`, a host answers `host_full` although the owners have read everything. Anyone can fill its disk, or any mailbox whose address is known, until [its owner syncs](../fixed/full-mailbox-is-never-emptied.md). By reading, the cache of the note tree can also take the reserve.
- **Cause:** Writes are anonymous. A wallet deletes only together with a snapshot, which a full host refuses, and fjall frees space only after further writes.
- **Evidence:** The first was seen on 0.4.0.
- **Lead:** Accept an update that deletes messages, compact afterwards, and let the cache respect the reserve.
- **Test:** `tests/cases/full_mailbox_host_never_frees_space.sh`, expected to fail.
