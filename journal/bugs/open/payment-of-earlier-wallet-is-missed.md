# A payment from a wallet of 0.3.0 can be missed

Status: open

- **Found by:** a model testing the upgrade, and one reading the journal.
- **Symptom:** On a ledger with over 65,536 outputs, a shop never lists or credits the second payment of a request from such a wallet, and reports a complete balance. By reading, a restore without a snapshot also misses such a payer's unabsorbed payment. `sync --scan` finds both.
- **Cause:** That wallet writes to no mailbox, and `list_unpaid_tags` searches only for unpaid requests.
- **Evidence:** The first was seen in 2 of 2 runs on 0.4.0 (`shop_loses_second_payment_of_earlier_wallet`).
- **Lead:** Until the first circuit is retired, keep paid requests in the search for their grace period.
- **Test:** None, since the case needs the programs of 0.3.0.
