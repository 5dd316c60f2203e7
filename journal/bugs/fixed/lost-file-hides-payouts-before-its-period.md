# A lost file hides the payouts from before its period

Status: fixed

- **Found by:** a model reviewing the fixes to payout files.
- **Symptom:** A file had taken a payout from a gap, and its download was lost. After a failover and a switch back, the first console listed the file's other payout as uncertain, and counted this one as paid.
- **Cause:** Another database's period reopened payouts by their time. A file can have earlier ones, from a gap or from a replaced file.
- **Fix:** That period reopens every payout of each own file that it overlaps.
- **Cost:** A period that overlaps part of a file makes the whole file uncertain.
- **Test:** `lost_download_is_never_paid_after_switch_back.sh`, which now has a payout in a gap.
