# Losing the same worker at every bank halted the ledger

Status: fixed

- **Found by:** a model testing the commit path.
- **Symptom:** Worker 1 stopped everywhere with a batch in flight. Nothing was certified, and no log said why.
- **Cause:** The digest selects the same worker index at every bank, so one index held all copies.
- **Fix:** A worker has the next worker of its bank sync the bodies before it acknowledges, and execution logs a missing batch. Mixing the bank into the selection was rejected: a wallet's backup would no longer meet its batch, and three honest holders could still share an index. A bank with several workers now writes each batch twice, and an acknowledgement waits for the slower sync, at most 100 ms.
- **Test:** `keeps_an_acknowledged_batch_at_a_second_worker`.
