# A validator that lacked a restart's link accused all other banks

Status: fixed

- **Found by:** seeds 281 and 441 of the random simulation.
- **Symptom:** One validator was still collecting the restart's signatures when the other six had resumed. It started a state transfer, and logged a protocol violation of each of them. It recovered once it had the link.
- **Cause:** Their certificates are bound to the restart's id, so they do not verify without its link. The poll of peers' checkpoints allowed for that, and state transfer did not.
- **Fix:** Until a validator votes, a chunk with an invalid certificate makes it ignore that bank for the transfer, without a report. It imports nothing more than before. A snapshot whose certificate the store cannot verify is skipped, and the bank that sent its description is not blamed. No seed has shown that case.
- **Test:** `accuses_no_bank_of_signatures_that_follow_an_unknown_restart` in `septet-simulation`.
