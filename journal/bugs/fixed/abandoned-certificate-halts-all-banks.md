# A certificate of a block that a restart had lost halted every validator

Status: fixed

- **Found by:** a model testing the all-bank restart.
- **Symptom:** After a restart that lost certified blocks, one bank restored a copy of its store with those blocks. The six others polled its certificate and halted. A faulty bank could show such a certificate at any time. One above the ledger also kept banks unready, and could block a later restart.
- **Cause:** A checkpoint names no restart epoch, so the certificate stays valid, and every conflict with a valid certificate was a halt.
- **Fix:** Block time increases along a chain, and a restart's blocks are later than those that it lost. A validator ignores a certificate if a final block at the same or a lower height has a later time: when it polls peers, as the target of state transfer, and in store reports. The copy's holder has the earlier block, and still halts. So that this does not depend on clocks, it also halts if its startup nonce is finalized at a height that its store already had.
- **Rejected:** Ignoring every conflict below the own certificate would also hide a fork by three faulty banks. An epoch in the checkpoint would change every certificate and verifier.
- **Cost:** One more read of a block record for each polled certificate. In a real fork with different block times, a validator logs the earlier certificate, and halts only at a later one.
- **Test:** `halts_only_the_bank_that_restores_abandoned_blocks`, `ignores_an_abandoned_certificate_above_the_ledger`, `ignores_an_abandoned_certificate_in_a_later_restart` and `never_serves_restored_abandoned_blocks_above_the_ledger`. [Lost blocks with future times](abandoned-certificate-with-future-time.md) are partly open.
