# A certificate that a restart under 0.3.0 lost halts upgraded validators

Status: fixed

- **Found by:** a model reading the [restart links](../../restart-link-review.md).
- **Symptom:** A restart under version 0.3.0 or earlier lost certified blocks, and the committee has not changed since. A bank that shows its peers a certificate of such a block halts each one that still has that height in its store.
- **Cause:** That restart has no link, so the certificate verifies, and it differs from the validator's own checkpoint. Version 0.3.0 ignored it, and with it every real fork after a restart.
- **Fix:** A block that replaces a lost one is made later. On a ledger whose genesis precedes rule version 4, a validator therefore reports the peer, and does not halt, if the conflicting checkpoint is older than its own at that height.
  No other ledger has run an earlier release.
- **Cost:** In a real fork of such a ledger, which needs three faulty banks, certificates halt the longer side only if the other side continues. Conflicting finalizations still halt both. Version 0.3.0 halted neither after a restart.
- **Limits:** The certificate still halts validators if five clocks were fast when the lost block was made, or if it is shown during a later all-bank restart, whose root it could decide. The changelog's key replacement excludes both.
- **Test:** `ignores_the_certificate_of_a_block_that_was_lost_without_a_link`.
