# A bank with lost blocks can still halt a validator that is behind the restart

Status: fixed

- **Found by:** a model fixing [the halt by a lost block's certificate](abandoned-certificate-halts-all-banks.md).
- **Symptom:** A restart loses certified blocks whose times were ahead of the corrected clocks. A bank that showed one of their certificates halted all others. It can still supply those blocks to a validator whose store has not passed the restart's root, which then halts. By reading, it can also supply a lost snapshot until the ledger has a later one, keep banks unready until they pass the certificate's height, and halt them in a later restart.
- **Cause:** A checkpoint names no restart epoch, so only block time tells the lost chain from the current one, and that fails after five fast clocks.
- **Fix:** Signatures are [bound to the restart](../../restart-links.md), so no certificate of a lost block verifies.
- **First attempt:** After a restart, a validator halts at a polled certificate only if it has the time of its own block, which means that execution has diverged. A fork within the epoch shows in finalizations, which do name the epoch. A validator that has imported lost blocks [never serves them](imported-lost-blocks-are-served.md).
- **Attempt:** Preferring the chunk with the later certificate was built and kept. It protects state transfer from lost blocks with correct times, but selects those with future times, as the test shows. A validator with an empty store has no other property to compare: both chains are validly certified, and the restart's root is pruned from the consensus logs after a minute.
- **Rejected:** Mixing the epoch into `history_root` or `parameters_hash` adds nothing, because `history_root` already covers it through each block's digest, and a holder of only the certificate cannot open either hash. Having three peers confirm each chunk would make every state transfer depend on three holders, while a power loss or a restart can leave one.
- **Test:** `halts_only_the_bank_that_restores_abandoned_blocks_with_future_times` failed without the fix, and `halts_at_a_fork_within_the_epoch_of_a_restart` covers the fork. `imports_no_abandoned_blocks_with_future_times_from_faulty_banks` failed until the restart became a link.
