# A payout is in no file after a switch back

Status: fixed

- **Found by:** a model testing the books.
- **Symptom:** The standby had nothing to export for a period. After the switch back, the first console's payout of that period was in no file and on no list.
- **Cause:** A file had only the payouts of its period, and only that period's export looked for another console's settlement.
- **Fix:** A file takes every earlier payout that no file has, and a console reopens a payout as soon as it reads another console's settlement.
- **Cost:** None.
- **Test:** `payout_is_in_no_file_after_switch_back.sh`.
