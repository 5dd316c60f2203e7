# An approved freeze can wait for 24 s while its accounts pay

Status: open

A model reading the history found that the wait of a freeze during a run of freezes grew from 3 s to 24 s, and that a wallet that
needs over 12 s to prove can still starve during such a run.

Both have one cause. A payment hides its sender, so the ledger can stop one account only by invalidating every proof in progress.
A shorter wait starves more wallets, and a longer one gives the target more time. No rule removes both without another circuit, so
neither limit was changed. The cutoff itself holds.

Test, expected to fail: `known_issue_stops_payments_at_the_fifth_approval_during_a_run_of_freezes` (septet-store).
