# A standby with only the new result key and no backup credited a deposit again

Status: fixed

- **Found by:** a model reviewing an earlier fix.
- **Symptom:** As in [the earlier bug](standby-lacks-hashing-key.md), but the standby had no databases that could name their hashing key.
- **Cause:** A console that lacks an earlier result key assumed that every deposit after the last replacement derives its id from the new key. That holds only if the earlier key was lost, and not if another machine had it.
- **Fix:** Such a console trusts the id of no deposit that only the ledger has. It treats them all like a former operator's.
- **Cost:** If a bank has ever lost a result key, each later restore makes it confirm a new deposit to the accounts of the recovered ones: for 31 days, and later for an equal amount. A repeated reference is still recognized.
- **Test:** `credits_no_deposit_again_with_only_the_new_result_key_and_no_backup`.
