# Review of the storage changes for an old ledger

A model that had not written them read the [chunked state, adoption, the index's tiers and the handover](age.md), and the [shards](index-shards.md). It looked for a spent nullifier
that is answered as absent, a repeated vote, planted history, and lost data. It found no wrong answer and no repeated vote. This is a model review, and no audit.

## Findings

| Finding | Result |
|---|---|
| The removal of unused chunks found the manifest through a directory listing, while a compaction can rename a new manifest over it without the chunks' lock. POSIX lets `readdir` omit an entry that is removed or added meanwhile. The chunks that only the manifest lists would then be removed, and the store would not open | Fixed: `manifest` and `gap` are opened by name. The test uses a disk whose listing omits the name. An experiment on ext4 and tmpfs did not show the omission |
| A bank without three peers of equal `segment_size` still archives nothing after its gap, but the known issue and its test were deleted | Both are restored. The fix needs a second catalog, which is [not small](bugs/open/nothing-after-a-gap-is-archived.md) |
| A bank that has adopted segments needs three equal answers for the rest of its gap, whereas execution needs one bank. Within two faults, four honest peers remain | The [archive's manual](../crates/bank/septet-store/README.md#a-new-store) now names the remedy |

## Tests that were too weak

| Test | Weakness | Now |
|---|---|---|
| The simulation's vote monitor | It filed each vote under the committee that the harness assumed, so a vote under another committee would have avoided the comparison | It verifies each vote's signature in that committee |
| One page for each lookup and tier | It counts the runs that pass their filters, and its runs are smaller than the window of first keys. It would pass if every interpolation failed | A second test has over 1,000 pages in a partition, and fails if one lookup loads the first keys. A third tears and misdirects pages |
| Adoption | No copy reached the 64 MiB after which it is saved, so the archiver never ran beside a copy | A test saves a partial copy, archives it, loses power and adopts more segments |
| The handover | No bank had a gap or an archive at a change | The adoption scenario changes the committee during the recovery |

## Arguments that were checked by reading only

- A merge keeps its inputs claimed, and eviction excludes merges, so no run is dropped twice or before its replacement. A lookup retries if the shard map changes.
- Moving the keys back from the shards assumes that the local runs hold every entry of a shard from their lowest value on. An install can leave the runs of only some shards.
  No merge mixes those with another shard's, because the lower tier starts at level 6, whose partitions are the shards. A lower `max_filtered_level` was not examined.
- An aborted step of the archiver can outlast a handover. Changes to the catalog and the probe hold one lock, and an archived snapshot is verified when it is installed.
  The simulation runs each step at once, so no test has such an overlap.
- A halt that is raised just after a handover has stopped the log writer ends the process, but is not recorded in the log. A crash at that moment has the same result.
