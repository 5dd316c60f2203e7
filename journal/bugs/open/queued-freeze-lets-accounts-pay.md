# An approved freeze can wait for 3 s while its accounts pay

Status: open

A model reading the history found that the wait of a freeze during a run of freezes grew from 3 s to 24 s, and that a wallet that
needs over 12 s to prove can still starve during such a run. [Rule version 5](../../rule-version-5.md) removes the growth. What remains is a
wait of up to 3 s, and that a wallet which needs over 1.5 s to prove can starve until the run ends.

No rule removes both. Take a freeze that arrives at time `t`, and a later payment whose proof began before `t`. The proof hides its
sender and shows only that it was not frozen under the earlier root, so execution treats the target's payment and anyone else's alike.

- If it refuses such payments from `t`, or holds them until the freeze applies, every freeze discards all proofs in progress. A faulty bank
  can withhold approved freezes, and submit them at intervals shorter than a wallet's proving time. No payment then commits.
- If it accepts them for a time `w`, the target can pay for `w`, and a wallet that needs longer can starve.

A console or a worker sees no more than execution does. Decrypting each sender needs a reveal order. A second, fast proof against the
new root needs another circuit and ceremony, and the target could not be told apart until all wallets had it.
The cutoff itself holds.

Test, expected to fail: `known_issue_stops_payments_at_the_fifth_approval_during_a_run_of_freezes` (septet-store).
