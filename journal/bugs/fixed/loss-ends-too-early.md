# Two kinds of loss ended too early

Status: fixed. No release had them.

Found by a model reviewing [covered positions](../../mailbox-coverage.md). Both were shown in the model of mailboxes, and not on the programs. A payment was outside the reported gap, so its scan ended the warning without it.

**Cause.** The loss at a removed host ended at the newest known checkpoint. For a listener that learns the directory first, as after a suspension, that can be days before the removal.
The loss at a full mailbox ended at the read of its overflow marker, although the host refuses messages until an acknowledgement, which a later sync may be the first to send.

**Fix.** A removed host counts as unread until the wallet has a checkpoint that follows the directory. A full mailbox counts as losing until the wallet has stored a snapshot there.

**Tests.** `reports_every_payment_that_is_lost_after_changes_of_the_directory` fails for 32 of 2,000 seeds without the first fix, and `reports_the_payments_that_full_mailboxes_refuse_until_their_acknowledgement` without the second.
