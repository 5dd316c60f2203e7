# A standby's file pays a withdrawal that is also returned

Status: fixed

- **Found by:** a model testing the books.
- **Symptom:** A return waited for a checker, the standby exported the payout, and the first console then approved the return.
- **Cause:** A file leaves no payout note, so the return's note stayed effective, and the return ignored the standby's anchor.
- **Fix:** A return stores the newest file that its maker has ruled out. The console compares it with the anchored files at the approval, and again after the return's note has committed. [The design](../../payout-files.md) has the options.
- **Cost:** The maker enters such a return again.
- **Test:** `standby_file_pays_returned_withdrawal.sh`.
