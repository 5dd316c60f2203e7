# An old copy cannot see a lost copy's pending payment

Status: fixed for reported failures and a shop's refunds, and open in two cases

A pending payment leaves no trace on the ledger or in the payer's mailbox. An old copy now [revokes](../../wallet-copies.md#the-payments-of-a-lost-copy) all such payments before a result depends on them. A frozen copy cannot, so it [waits until they have expired](../fixed/frozen-copy-reports-failure-too-early.md). Two cases remain.

| Case | Why it stays |
|---|---|
| The whole file system was rolled back, and the lost copy has committed nothing since | This copy is identical to the only wallet of the account. Every wallet would have to make an operation before every failure, such as a mistyped amount. For the same reason, within a [payment's lifetime](../../payment-lifetime.md) it completes a saved payment that the lost copy has failed without a submission, which `known_issue_rolled_back_wallet_pays_no_failed_payment_within_its_lifetime` shows |
| The next payment repeats a nullifier of the pending one, so banks can link the two | The copy cannot know which nullifiers banks have seen. It would have to consume every state and every note first, after each crash too, while a person waits at a till. `known_issue_old_copy_pays_without_the_nullifiers_of_a_lost_payment` shows it |

None of them pays a request or a name twice.
