# A resumed console credited a standby's reference in another spelling

Status: fixed

**Found.** A model testing the console paused it, credited `INV-2027-0114` on a standby, resumed it, and credited `INV 2027 0114`
there.

**Cause.** A new deposit was compared with the database alone, which read the ledger once a minute. The two spellings have
different ids, so the ledger accepted both.

**Fix.** Before it stores a new deposit, the console waits up to 10 seconds for a current ledger, and records the bank's actions.
That costs one status request to each validator. A first attempt refused the deposit without a current ledger, which broke the
storing of deposits in an outage (`commits_interrupted_deposit_once`). Two spellings can still both succeed if the console's
validator stays behind for longer, or if two consoles submit them at the same moment.

**Test.** `tests/cases/resumed_console_credits_other_spelling.sh`.
