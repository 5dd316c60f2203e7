# A restart after five lost logs could sign different roots

Status: fixed

- **Found by:** a model testing the restart from ledger copies.
- **Symptom:** One bank signed a lower checkpoint than the others, and the restart hung without a message.
- **Cause:** A bank that saw all consents early read the certificates before the others had signed their stored checkpoints.
- **Fix:** Signing at every new consent was not enough: it failed when banks connected over 2 s late. Each bank now [waits for the store reports of all seven](paused-restart-discards-payment-of-three-stores.md). A conflicting root is logged.
- **Test:** `signs_one_root_when_five_stores_certify_late` and `signs_one_root_when_banks_connect_late`.
