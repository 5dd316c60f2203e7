# One stopped worker blocked a restart that had lost no batch

Status: fixed

- **Found by:** a model testing the all-bank restart. It was a regression of the [check for lost batches](restart-root-needs-lost-batches.md).
- **Symptom:** Three banks lost their disks, and bank 7's worker stayed down. Other workers held every batch, but bank 7 never signed the root. Its log said that no worker had a batch, the other six logged nothing, and the guide advised removing all consensus logs.
- **Cause:** A validator looks up batches only through its own bank's workers.
- **Fix:** It also signs the highest notarized block once three peers have signed that block for the same epoch. One of them is honest, so some honest bank has found a holder of each batch. A root that drops blocks still needs the validator's own lookup. A validator that has signed logs the banks that have not.
- **Rejected:** Following one signer would let a faulty bank split the honest banks between two roots. Connecting validators to other banks' workers would add links and a caller role for a rare procedure.
- **Cost:** One more poll of the peers during the lookup.
- **Test:** `keeps_a_logged_block_without_the_workers_of_two_banks`, which failed without the fix.
