# A token read the balance, and its replacement failed an accepted refund

Status: fixed

**Found** by a model testing the shop.

**Symptom.** The error of a withdrawal that was too large told a token without `read` the balance. Replacing a token failed the transfers that a frozen shop had accepted while it was valid.

**Cause.** The shop stored the wallet's message. It checked a transfer's token only after the freeze, when its own revocation looked like that of another copy.

**Fix.** The message has no amounts. The shop checks the tokens of all pending transfers before it records a revocation of its own.

**Test.** `pays_no_failed_transfer_from_an_old_copy` and `confirms_a_deletion_only_when_the_ledger_has_it`. The cases are `shop_token_reads_balance_without_read_scope.sh` and `token_replacement_fails_accepted_refund.sh`.
