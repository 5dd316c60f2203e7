# A court's key both signs and decrypts

Status: open

- **Found by:** a model reading the journal.
- **Symptom:** Whoever steals any registered key of a court can forge its batches, whose rows no officer reads. A hardware fault in a repeated signing can reveal the key.
- **Cause:** HPKE and Ed25519 use one scalar, with [no proof](../../books-review.md#the-courts-signature) that this is safe.
- **Evidence:** Only read, and not reproduced.
- **Lead:** Register each key for one purpose.
- **Test:** None.
