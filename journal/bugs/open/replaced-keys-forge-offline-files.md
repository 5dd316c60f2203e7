# Replaced keys can forge files for an offline verifier

Status: open

- **Found by:** a model [reviewing a bank's replacement](../../member-replacement.md).
- **Symptom:** Five keys of a replaced committee can forge a receipt or a certificate of its time, and three suffice for some blocks that 0.2.0 signed. They also count for a bank or a wallet that has not learned of the change. On a ledger of 0.2.0, a fork whose shorter side has stopped only logs a violation.
- **Cause:** An offline verifier has no later checkpoint.
- **Evidence:** Only read, and not reproduced.
- **Lead:** None without such a checkpoint. Banks must destroy replaced keys.
- **Test:** None.
