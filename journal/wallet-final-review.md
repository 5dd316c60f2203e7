# Review of the last wallet and shop fixes of 0.4.0

A model that had not written them read these changes: the limit on a sale's refunds, gaps and aliases in mailbox snapshots, the read of a whole group, revoked tokens on the ledger, the shop's events and waits, and the lingering close of
HTTP/2. Each find has a test that failed first.

## Finds

| Find | Fix | Test |
|---|---|---|
| **A restored wallet could pay a name twice.** It dropped a snapshot's alias whose payment a restart had lost, but kept it in its index. When the user gave that name again, the wallet took it as recorded, and the ledger never got it | The alias leaves the index too | `records_a_name_again_whose_alias_in_a_snapshot_was_ignored` |
| A call that gave that name to another paid request before the scan ended waited for the dropped alias, and got no result | The call's own alias is recorded instead | `records_a_name_of_an_ignored_alias_for_another_paid_request` |
| **A large refund starved among small sales.** While money moved to subaccount 0, that subaccount began a sweep, which takes longer. The moved note then became one of the 16 that another subaccount swept, and the planner began again | The subaccount stays idle while a pending move suffices | `pays_a_large_refund_among_small_sales` |
| With a backlog of small notes, subaccount 0 swept a refund's whole amount from them in sequence, while no other subaccount absorbed any | The planner counts only the notes of one sweep, and moves the rest | `pays_a_large_refund_before_it_sweeps_a_backlog` |
| The end of a snapshot's upload cleared the request for the next one. A token that a frozen shop revoked during an upload was thus in no snapshot until more mail arrived | A new alias or marker keeps the snapshot outdated | `stores_another_snapshot_for_a_marker_that_is_recorded_during_an_upload` |
| `reports_each_end_of_a_transfer_once` had become weaker. A second event of one failure now replaces the first, so the test passed with the check against repeated failures removed | It takes the events after every call, and fails with that mutation | The same |
| A certificate or key file that was empty or in DER got a message about the peer. A byte order mark hid the PEM object after it | The message names the cause, and the marks are skipped | `loads_pem_files_with_byte_order_marks_and_names_other_formats` |

A refund now takes one operation if subaccount 0 has the amount, two if one note has it, and three if it must move from one other subaccount. It also waits for a sweep that subaccount 0 has begun. We did not time refunds.

The model's random runs have no limited groups and no markers. We added both for one run of 200 seeds, with a check of each group's sum and that no alias stays unrecorded. All passed.

## Read without a find

- **The whole group.** A bank that delays the times of the boundaries learns the group, which it sees anyway, and the number of the wallet's notes there, which covers show in more detail. It can estimate the wallet's timeout
  from the delay. Banks that are merely overloaded make wallets read up to 31 windows instead of one, which adds to their load. We did not measure that.
- **The lingering close.** A client can hold its socket for the idle timeout and 30 minutes, as one that ignores `GOAWAY` already could. The connection counts as idle and against the memory budget, so either limit closes it.
  A drain ends after `drain_timeout`, and a shutdown waits for no connection.
- **Old databases.** 0.3.0 has schema 2 and no mailbox snapshot, so the changes to schema 3 and to the snapshot need no migration.
- **A listener beside a sync.** A listener that saves a page after a sync has acknowledged later messages can report a false gap at that host. That costs a scan only if it happens at both hosts, and loses nothing.
- **Receipts of an earlier committee.** A failed lookup discards the whole mail with its cursors, so no receipt is lost. All lookups of a page run at once, which we did not test with a full page.
