# Banks can learn when an account syncs, and recognize a shop

Status: open

- **Found by:** models reading the known issues and the journal.
- **Symptom:**
  - A deposit, or a notice without a payment, [shows a bank the account's next sync](../../wallet-leaks.md#what-remains).
  - A bank that copies a request's tag recognizes the shop's search, and a payment's timing shows its device's speed.
  - `receipt` and a repeated `pay` name their payment to a bank. While its hosts fail, a wallet names its operations to three banks.
- **Cause:** Each is a read that the wallet makes only for that reason.
- **Evidence:** Only read, and not reproduced.
- **Lead:** Serve `receipt` from a stored certificate. Hiding the rest costs constant traffic and a fixed proving time.
- **Test:** None.
