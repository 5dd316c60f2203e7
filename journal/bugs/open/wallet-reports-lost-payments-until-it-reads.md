# After lost blocks, a wallet reports lost payments until it reads the ledger

Status: open

- **Found by:** a model reading the journal.
- **Symptom:** `balance` and `history` still have the lost payments, and a waiting command can fail on the witness of a lost position.
- **Cause:** Those commands use no network, and only a restart link shows the loss.
- **Evidence:** Only read, and not reproduced.
- **Lead:** None for a command without a network. A waiting command could ask for a new witness.
- **Test:** None.
