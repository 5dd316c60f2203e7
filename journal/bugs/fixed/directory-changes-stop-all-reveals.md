# Many large resolutions stopped all reveals and resharings

Status: fixed

- **Found by:** a model testing the banks at their limits.
- **Symptom:** After about 75 changes of a large service directory, no reveal, statement, resharing or monthly key completed again.
- **Cause:** A validator cuts each answer at 4 MiB, and `fetch_entries` failed unless one answer had every entry. Its caller asked for 128 resolutions at once, a number from before a resolution could hold a directory.
- **Fix:** `fetch_entries` continues from the last entry that it got, under the checkpoint of the first answer. The page size of resolutions is gone. The other callers of `GetEntries` ask for one entry, five dealings, or pages of payments that are smaller than an answer.
- **Cost:** None. Each order still reads all resolutions, which is 5 MB after 80 changes of the largest directory.
- **Test:** `reveals_and_reshares_after_more_resolutions_than_one_answer_holds`, which replaces the case `directory_changes_stop_all_reveals`.
