# A deposit is compared with a former operator's before the ledger is read

Status: not a bug

A model reading the console noted that `check_unknown_references` runs before the deposit waits for a current ledger.

It selects only deposits before a change of the bank's keys. A console loads those changes when it starts, and serves no request until
it has read its bank's actions from a current ledger, which includes them. A later read adds nothing to the selection.

`takes_over_deposits_and_payouts_of_former_operator` (tests/console/restore/keys.rs) checks the refusal after a start.
