# A validator that missed a key replacement blames honest banks

Status: fixed

- **Found by:** a model testing the ledger under faults. It was seen once.
- **Symptom:** A validator that was cut off during a replacement logged two banks for an invalid batch certificate, 60 ms before it learned of the change. That raises a critical alert.
- **Cause:** Workers send certificates without an epoch. The validator tolerated the previous committee's keys, but cannot know the next one's.
- **Fix:** An invalid certificate is a violation only if it has fewer than five signatures, or none that is valid. It is still dropped, and its sender still waits 1 s.
- **Cost:** A faulty bank that includes one valid signature is not reported. Up to seven more signature checks for each such wait.
- **Test:** `follows_new_rules_keys_and_operators` sends a certificate with one signature by an unknown key.
