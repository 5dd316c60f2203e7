# The payments of a batch or of a round of merges were linked

Status: fixed

`tools/observer` narrowed a batch's next payment to 406 candidates, because its anchor followed the previous commit at once. Merges shared one anchor, and one lookup then named all their windows.

Every payment now starts after [the delay of a session](sync-connection-closes-at-payment.md). A row of a batch thus takes 2.25 s longer on a busy ledger, which is six hours for 10,000 rows.

Merges in sequence would have limited a shop to 0.3 sales/s. Proving them together and submitting each at a random time would have left them with unusually old anchors. They therefore run concurrently, each with
the delay, context, submission and `Change` read of a single payment. Context reads then complete the new paths, so no window is named. A round of at most 32 has about 9 s of delays, and a shop's sync between two
rounds 7 s more. We calculate that a shop merges about 2 notes per second on a busy ledger with 32 cores, and have not measured it.

`gives_each_merge_its_own_context` and `draws_from_the_whole_range_at_any_time` show it.
In two withdrawals that merged twelve notes on a busy ledger, two banks saw no window and no cohort.
