# A restore from the seed lacks the open requests

Status: open

- **Found by:** a model reading the known issues.
- **Symptom:** The seed phrase restores neither the terms of unpaid requests nor a shop's sales, so `sync --full` cannot search for their payments. If the data of both hosts is lost too, only `sync --scan` finds unabsorbed payments, at about 1.7 kB for each payment of the ledger.
- **Cause:** Only the wallet's directory has them.
- **Evidence:** Only read, and not reproduced.
- **Lead:** Add the tags of open requests to the snapshot. Sales need a backup, and nothing replaces the loss of all three copies.
- **Test:** None.
