# A message could turn a mailbox host's torn write into a refused start

Status: fixed

- **Found by:** a model reviewing an earlier fix.
- **Symptom:** The last write was cut short, and its message contained 26 bytes that form a batch of the journal. The host reported damage before confirmed writes, and advised discarding all mailboxes. No release had this.
- **Cause:** The search for an intact later batch included the values of the torn one, which any client chooses.
- **Fix:** A later batch must end beyond the entries of the damaged one that are still readable. A header counts as readable only if its sizes agree, so that a changed bit hides no later batch.
- **Limit:** If the disk has lost a header and kept a later sector with such a message, nothing tells that from damage, and the host changes nothing and does not start.
- **Test:** The case `message_imitates_mailbox_journal_batch`, `takes_no_part_of_a_truncated_value_for_a_later_batch` and `finds_the_later_batch_after_any_changed_bit`.
