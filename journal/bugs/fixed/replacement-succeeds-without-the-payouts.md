# A replacement succeeds without the replaced payouts

Status: fixed

- **Found by:** a model reviewing the fixes to payout files.
- **Symptom:** `--replace MSGID` with the period of a later, stored file wrote that file again. With the id of a file that was already replaced, it moved nothing. Both were accepted, so the treasurer took the rejected payouts for paid, and no list had them.
- **Cause:** A stored end was taken for a repetition of the replacement, and the number of moved payouts was not checked.
- **Fix:** A stored end is a repetition only if the named file pays nothing any more. A new replacement needs a file with a payout left. An uncertain one counts, so that a standby still anchors the period.
- **Test:** `treasurer_mistakes_lose_or_repeat_payouts.sh`.
