# Consoles and offline verifiers keep the state of lost blocks

Status: fixed

- **Found by:** a model reviewing the recovery procedure.
- **Symptom:** After a restart that lost blocks, a repeated deposit succeeded and credited nothing, consoles showed a lost freeze as committed, a new withdrawal at a lost one's sequence number was refused as paid, and a lost payment's receipt verified. A repeated batch, `balance` and `history` counted lost payments. A restart dropped blocks whose batch was lost, or that a truncated block log lacked, without a command. After any restart, a validator did not halt on a conflicting certificate with another time.
- **Cause:** Nothing recorded a restart, so each reader guessed, or did not look.
- **Fix:** [Every restart is a link of the committee chain](../../restart-links.md).
- **Test:** The cases `console_keeps_state_of_lost_blocks`, `console_shows_lost_freeze_as_active`, `receipt_of_lost_payment_stays_valid` and `wallet_keeps_state_of_lost_blocks`. In the simulation, `drops_a_logged_block_without_its_batch_only_on_command`, `drops_the_certified_blocks_that_a_truncated_copy_lacks_only_on_command`, `halts_at_a_fork_within_the_epoch_of_a_restart`, and every odd seed of the random scenario.
