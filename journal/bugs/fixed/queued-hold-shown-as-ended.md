# A queued hold was shown as pending, withdrawn or expired, and then committed

- **Found by:** a model testing court orders.
- **Symptom:** after an approver replaced its key, consoles showed the queued hold as ended. A maker entered it again, and 800.00 were held for an order of 400.00. A signed batch executed twice in the same way.
- **Cause:** consoles did not know that the ledger had queued an order, and derived its status from approvals that they had voided.
- **Fix:** consoles follow the ledger's queues (`ListQueuedOrders`) and store that fact. A queued order keeps its approvals, counts as having five, and ignores a withdrawal. A restart of the ledger clears the fact.
- **Rejected:** only keeping the approvals. A console that was down during the replacement cannot verify them, and would still show the order as pending.
- **Cost:** one more query to the validator in each poll.
- **Test:** `keeps_a_queued_batch_approved_after_its_approvers_replace_their_keys`. The original case is `queued_hold_commits_after_shown_as_ended.sh`.
