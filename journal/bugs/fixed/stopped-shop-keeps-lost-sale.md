# A shop that started late kept a lost sale as paid

Status: fixed

- **Found by:** a model testing [the recovery from lost blocks](wallet-keeps-state-of-lost-blocks.md).
- **Symptom:** A shop stopped after its monitor had stored a sale, and before its wallet's next sync. A restart after five lost disks lost the sale, and the ledger gained 12,400 notes. The shop then started without an error, and the sale stayed `paid`.
- **Cause:** An old prefix is compared without its last notes. Searching those again finds new payments, but retracts no stored one.
- **Fix:** After its wallet's first sync, a shop looks for the newest stored sale in the history. If it is missing, the shop exits with `lost_blocks`, and the existing recovery deletes every lost payment.
- **Limits:** So that a complete ledger cannot trigger it, the check ignores payments without a request, those more than a day after their request's expiry, and databases in which no monitor has stored a prefix.
- **Cost:** One query at each start, and no request to a bank.
- **Test:** The second restart of `tests/cases/shop_keeps_state_of_lost_blocks.sh`. The check of the newest sale was deleted when [restarts became links](../../restart-links.md).
