# A lost block's certificate still halts validators if no later block supersedes it

Status: open

- **Found by:** a model fixing [the halt by a lost block's certificate](abandoned-certificate-halts-all-banks.md).
- **Symptom:** A restart loses certified blocks whose times were ahead of the corrected clocks. A bank that shows one of their certificates halts the others. By reading, a bank that holds the lost blocks can also supply them by state transfer to a validator whose store has not passed the restart's root, which then halts.
- **Cause:** Only block time tells the lost chain from the current one. That fails after five fast clocks, and for a validator that knows no block of the new epoch.
- **Fix:** None. A complete one binds the restart epoch into the checkpoint, which changes a released format and all verifiers. It was not attempted.
- **Test:** `known_issue_halts_only_the_bank_that_restores_abandoned_blocks_with_future_times`.
