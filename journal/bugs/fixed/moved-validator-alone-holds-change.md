# A moved validator could be the only holder of a committee change

Status: fixed

- **Found by:** a model reading the committee code.
- **Symptom:** With two banks down, each of the other five needs all five signatures of the epoch's last checkpoint. If the moving validator restarted before its own signature was delivered, it alone had the change, and the ledger halted. That race was not reproduced; the test stops the other holders instead.
- **Cause:** Processes only polled for a change, at the addresses of the old epoch.
- **Fix:** Validators also offer their changes to each other. The offer is not authenticated, because the change can replace the sender's key. The recipient verifies it like a fetched one.
- **Cost:** After the first change, each validator opens one short connection to every validator every 2 s. An anonymous caller can make a validator read 256 KiB and verify one change on each of its 512 unauthenticated connections.
- **Test:** `tests/cases/moved_validator_alone_holds_change.sh` and `appends_only_offered_items_that_verify`.
