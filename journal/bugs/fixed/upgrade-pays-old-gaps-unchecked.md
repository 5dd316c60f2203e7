# The upgrade pays old gaps unchecked, and changes a file under its id

Status: fixed

- **Found by:** a model reviewing the fixes to payout files.
- **Symptom:** The first file after the upgrade paid every payout that 0.4.0 had left between two files, although the bank may have paid it in another way. A file of 0.4.0 with a returned payout was released again under its `MsgId`, with fewer payments.
- **Cause:** The migration let such a payout wait for a file, and counted only the payouts that a file still had.
- **Fix:** At its start, a console makes each waiting payout before the end of its newest file uncertain. Only 0.4.0 leaves one. A released file's count comes from the audit log.
- **Rejected:** A step in the upgrade instructions alone, since a treasurer need not know of a gap.
- **Limit:** Release 0.4.0 stored no periods of other databases. A gap between a console's last file and a standby's file thus still goes into the next file.
- **Test:** `repeats_no_payout_or_message_id_of_the_fourth_release`, which writes the migration's result. A script showed both symptoms on data that the 0.4.0 binary had written.
