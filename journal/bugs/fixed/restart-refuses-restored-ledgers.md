# The all-bank restart could not resume from a restored ledger

Status: fixed

- **Found by:** a model testing the commit path.
- **Symptom:** After five lost disks and one restored ledger, validators exited with `cannot restart`.
- **Cause:** Only consensus logs supplied roots.
- **Fix:** The highest certified checkpoint is the root if it is above every log. A copy usually ends with a few uncertified blocks. The banks certify those that three stores hold, and the holder [stops at the rest](../open/restart-discards-uncertified-blocks-of-a-copy.md) if they have entries. Trusting them was rejected, because stores keep no proofs and one bank could invent payments.
- **Test:** `restarts_from_a_ledger_copy_above_every_consensus_log` and `restarts_from_a_ledger_copy_that_ends_with_uncertified_blocks`.
