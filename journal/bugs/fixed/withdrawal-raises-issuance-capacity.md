# A withdrawal raises issuance capacity before it is paid out

Status: fixed in the specification; the rule is unchanged

A model testing the execution rules made a deposit against a withdrawal that the bank had not paid out. The specification said
"withdrawals that it has paid".

The sentence was wrong. The money leaves the ledger when the withdrawal commits, so the bank's net issuance on the ledger never
exceeds its limit. Counting payout records instead would restrain no bank, because a bank signs them alone and the ledger cannot
see whether it paid. `docs/protocol/execution.md` now states the rule and this reason.
