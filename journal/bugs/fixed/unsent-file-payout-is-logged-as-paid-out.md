# A lost withdrawal that no file has is logged as paid out

Status: fixed

- **Found by:** a model testing restarts.
- **Symptom:** The bank would reclaim money that it had never sent.
- **Cause:** `lose_withdrawal` called every completed payout paid.
- **Fix:** The entry says "paid out" for a payout by file only if a released file has it, and names that file's end. At a restored console it says "possibly paid out".
- **Cost:** None.
- **Test:** `unsent_file_payout_is_logged_as_paid_out.sh`.
