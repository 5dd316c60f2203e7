# Messages that did not decrypt kept a mailbox full

Status: fixed

Found by a review of the design. One burst of writes stopped all deliveries to an address, and its balance had no warning.

**Cause.** A wallet acknowledged only pages with inputs, and a host did not tell the owner of refused writes.

**Fix.** A host gets an update whenever its cursor differs from the acknowledged one. It appends an overflow marker at the first refusal and when the owner makes room, which the owner counts as a loss.

**Rejected.** A counter in the page would change the stored and the wire format.

**Cost.** Whoever fills both mailboxes causes a gap since the owner's previous sync, as a flood of notices already could.

**Tests.** `acknowledges_messages_that_do_not_decrypt`, which replaces the case `sync_never_empties_mailbox_of_unreadable_messages.sh`, and `reports_a_full_mailbox_and_delivers_once_it_has_room`.
