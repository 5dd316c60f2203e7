# A restart can prefer an abandoned block to a certified checkpoint

Status: open

- **Found by:** a model reading the restart; reproduced in the simulation.
- **Symptom:** After five lost consensus logs, the banks signed a root on an abandoned chain, and a validator with the certified blocks halted.
- **Cause:** `sign_root` compared only the heights of the notarized block and the checkpoint.
- **Fix:** Partial. The checkpoint also wins if its time is later. An abandoned block precedes its replacement, so this decides unless the first leader's clock was ahead or clocks were set back. Comparing the block's ancestor with the store would be exact, but was not tried: it waits for blocks that an ordinary restart may lack.
- **Test:** `prefers_a_certified_checkpoint_to_higher_abandoned_blocks` and `known_issue_prefers_a_certified_checkpoint_to_abandoned_blocks_with_later_times`.
