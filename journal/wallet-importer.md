# What the next wallet core must import

Three live paths guess about payments of versions 0.1.0 and 0.2.0. We tried to replace each with one conversion of the wallet file or the shop's database, and kept all three. The missing facts are missing from the change records on
the ledger, so any restore from the seed or from an old copy brings the ambiguous payments back after the conversion. A cut-off without a check would pay twice.

| Path | What the ledger lacks | What the importer must do |
|---|---|---|
| `check_converted_payments`, `--confirm-new` | On a ledger with genesis format 1, the batch id of a row that paid a request | List the payments to accounts with an unmarked salt, no alias and no later confirmed row with the same terms. Have the user confirm once that no unfinished batch contains them, and record that on the ledger. Refuse batches until then. |
| `count_row_ids` | The order in which 0.2.0 paid one payee's rows, which leaves gaps among their ids | Ids are hashes, so it cannot list a batch's rows without the batch's name. Import every id and alias. Under the same confirmation, search all indexes once for each batch name that the user gives, and afterwards only consecutive ones. |
| The shop's `UngroupedPayment`, `confirm_new` | The sale of a refund of 0.2.0 | Take the sale from the database's transfer with that id. List the remaining payments that follow the first sale, and refuse refunds of earlier sales until the user has assigned or dismissed them. |

The import must follow a complete sync, and a payment that spends all flagged notes, so that no other copy adds a payment. The account's public opening is that moment, and its record on the ledger makes the confirmation survive a restore.

It must also carry over these parts of wallet file 5:

- `unacknowledged`, without an age limit. Forgetting an entry pays an interrupted command twice.
- `discarded_expiry_ms` with its payments, and `withdrawal_delay`.
- `issued_requests` and `received_fingerprints`, until the last request has expired, and the [nonce](request-nonce.md) in a request's name.
- `unreported_entries` and `first_seen_entries`.
