# A committee change during a DNS outage halts the ledger again

Status: fixed

- **Found by:** the case `committee_change_in_dns_outage_halts_ledger`, in the full test run after validators began to keep their process across a change.
- **Cause:** A new client started only from the addresses that an earlier process had passed on. A validator now replaces its clients within one process, so they had none while lookups failed.
- **Fix:** One table holds the inherited and the resolved addresses, and every new client starts from it.
- **Test:** that case, which failed before the fix and passes after it.
