# A bank archives nothing after its gap

Status: open

- **Found by:** a model reading the store's code.
- **Symptom:** Blocks after a gap stay on the disk until the backfill ends, at 270 GB a day at 3,000 payments/s. Nothing is lost: a full disk stops that one validator, with a message.
- **Cause:** The catalog describes one prefix of the history, and each segment is verified from the end of the previous one.
- **Attempt:** A prototype moved the gap's end to the local snapshot and freed those bytes, so that the backfill would fetch them again. The store kept executing, and the backfill completed. But in between, a payment after the old gap and `GetBlocks` both failed with `HistoryUnavailable`, although the bank had answered them before. A backfill takes months, so the bank would delete history that it has never archived, just when the consortium has one copy fewer. That is worse than a full disk, so it was dropped.
- **What a fix needs:** Those blocks must be uploaded and stay readable. That takes a second catalog that starts at the gap's end, streams with two deleted ranges, and a merge of the two. The tag index also derives its missing range from the gap's end, so that end cannot move without a new field. Each is a new rule for deleting history, and a mistake there loses more than this bug does.
- **Related:** The backfill pauses while its archive refuses uploads. That stays, since history can be many times the size of the disk. Both conditions raise alerts, and the validator is not ready.
- **Partial fix:** The gap now closes in hours. The bank adopts its peers' catalog and copies the retention period, and archives new blocks while it refills its archive and indexes the old tags; see [the journal](../../age.md). Without three peers that have equal segments, it still executes the gap and archives nothing after it.
- **Second partial fix:** No operator chooses the boundaries any more: outside a test network, the validator ignores `segment_size`. Refusing the setting would have stopped banks of 0.3.0 at their upgrade. A catalog that already has other boundaries keeps them, because each segment starts where the previous one ends, and cutting it again would rewrite the whole archive.
- **Tests:** `gives_all_banks_one_segment_size_except_on_a_test_network` and `archives_the_blocks_after_a_gap_while_its_lost_archive_is_empty` for the fixed parts, and `known_issue_archives_the_blocks_after_a_gap_without_adoption` for the rest.
