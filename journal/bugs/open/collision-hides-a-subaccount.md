# A collision of 2^64 hashes hides a subaccount from a court

Status: open

- **Found by:** a model [reviewing holds](../../holds-review.md#what-remains).
- **Symptom:** A modified wallet that finds a collision of its own tag and nullifier can stall its statement, or hide a subaccount from a seizure.
- **Cause:** Both share one index of 127-bit keys.
- **Evidence:** Calculated.
- **Lead:** Give them separate key spaces.
- **Test:** None.
