# A restart after five lost logs can sign different or wrong roots

Status: open

- **Found by:** a model testing the restart from ledger copies.
- **Symptom:** One bank signed a lower checkpoint than the others, and the restart hung without a message. By reading, a notarized block of a nullified view can also outrank a certified checkpoint that it does not extend.
- **Cause:** A bank that saw all consents early read the certificates before the others had signed their stored checkpoints.
- **Fix:** Partial. Banks now sign those at every new consent, and log a conflicting root. If five banks reach each other only over 2 s after another has seen all seven, the operators must still repeat the restart with a higher epoch. The choice between a notarized block and a checkpoint is unchanged.
- **Test:** None yet for the remaining cases.
