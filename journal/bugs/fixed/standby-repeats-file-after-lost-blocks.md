# After lost blocks, a standby repeats a file's payouts

Status: fixed

- **Found by:** a model reviewing the console.
- **Symptom:** A restart lost a file's anchor, and a standby put its payouts into a second file.
- **Cause:** The standby took the absence of an anchor for the absence of a file.
- **Fix:** A restart makes every payout uncertain that none of the database's own files has. If the database is also a restored one, the payout notes may be lost too, so the payout of any earlier withdrawal needs a checker's finding, and its return a confirmation.
- **Cost:** After a restart of the ledger, a checker settles the payouts since the last file.
- **Test:** `lost_anchor_repeats_payout_in_second_file.sh`, whose set-up used to rely on this bug.
