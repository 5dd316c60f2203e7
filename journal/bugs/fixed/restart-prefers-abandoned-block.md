# A restart could prefer an abandoned block to a certified checkpoint

Status: fixed

- **Found by:** a model reading the restart; reproduced in the simulation.
- **Symptom:** After five lost consensus logs, the banks signed a root on an abandoned chain, and a validator with the certified blocks halted.
- **Cause:** The choice compared only the heights of the notarized block and the checkpoint. Comparing their times too failed when clocks had been set back.
- **Fix:** Each bank obtains the certified block, and compares its digest with the notarized block's ancestor at that height. It compares its store's last block in the same way. Taking the digest from a peer's word was rejected, because one bank could then make the others drop finalized blocks.
- **Cost:** Every bank completes its state transfer before it signs, so a restart waits for the slowest download. It also waits if every log has lost an ancestor of the notarized block, which no bank could have executed either.
- **Test:** `prefers_a_certified_checkpoint_to_higher_abandoned_blocks` and `prefers_a_certified_checkpoint_to_abandoned_blocks_with_later_times`.
