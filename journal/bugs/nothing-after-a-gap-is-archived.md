# A bank archives nothing after its gap

Status: open

Found by a model reading the store's code. The catalog describes one prefix of the history, and each segment is verified from the
end of the previous one. So blocks after a gap stay on the disk until the backfill ends, at 270 GB a day at 3,000 payments/s.

A fix needs a second catalog that starts at the gap's end, streams with two deleted ranges, and a merge of the two. It was not
attempted. Nothing is lost: a full disk stops that one validator, with a message.

A smaller design would upload the blocks after the gap as segments with proofs, delete them, and move the gap's end forward, since a backfill can
already import such segments. It too deletes history under a second rule, and a mistake there loses more than this bug does.

The backfill also pauses while its archive refuses uploads. That stays, since history can be many times the size of the disk; both
conditions raise alerts, and the validator is not ready.

Test: `known_issue_archives_the_blocks_after_a_gap`.
