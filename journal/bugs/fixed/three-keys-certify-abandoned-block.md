# Three keys of an ended epoch could certify an abandoned block

Status: fixed

- **Found by:** a model reviewing the replacement of members.
- **Symptom:** The simulation showed two honest signatures for a block that was then abandoned. Three more keys of that epoch would have made a certificate that offline verifiers accept.
- **Cause:** Banks signed a checkpoint with their finalize vote, before the block was final.
- **Fix:** They sign only final blocks, so a forgery takes five keys. A check in the verifiers was rejected, because a file from before a change cannot name the epoch's last checkpoint. Each payment takes one more one-way delay, 15 ms in the simulation, and each block one more message per peer. A test whose latency limits assumed four delays now allows five. The new timing also moved a test's payment onto a change of leader, where a retry was ordered twice, so a retry now waits for twice the worker's latency instead of 1.5 times. Signatures that 0.2.0 has already sent cannot be revoked.
- **Test:** `signs_no_block_in_a_second_view`, which used to expect two signers and now expects two finalize votes and no signer.
