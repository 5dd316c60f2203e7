# `receive` called the first import of a receipt a repeat

Status: fixed

- **Found by:** a model testing [the fix for old copies](old-copy-calls-imported-receipt-new.md), which caused it.
- **Symptom:** A payee imported the receipts of two paid requests. The second import had `was_already_received: true`, and the next `sync` listed both payments as new. Balances were right.
- **Cause:** The sync inside `receive` added both payments to the history and to `unreported_entries`. The command ignored that set.
- **Fix:** An unreported payment of a request is new unless a copy of the wallet has spent its note. Its import removes it from the set.
- **Cost:** None.
- **Test:** `reports_each_imported_payment_of_a_request_once`.
