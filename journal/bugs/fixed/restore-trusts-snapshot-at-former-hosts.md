# A restore trusted the old snapshot at its former hosts

Status: fixed. It was a regression of [covered positions](../../mailbox-coverage.md), and no release had it.

Found by a model reviewing that change. A mailbox had moved to two added hosts, which then lost their disks or were removed. A restore lacked a payment for good and reported no gap, where 0.4.0 reported one.

**Cause.** The restore found a snapshot at the former hosts, and so required no other. That snapshot preceded the move and did not name the new hosts, whose empty mailboxes looked unused.
If it did name removed hosts, their loss appeared only in the next sync, and could start at the reader's last read instead of the snapshot's.

**Fix.** The first snapshot at a new host also goes to every other open host. A merge takes the named hosts' positions from the snapshot, and compares them with the directory at once.
Old snapshots now name more hosts that have since been drained and removed, which would be false gaps. Snapshots therefore merge newest first, and one that precedes the last read of every used host adds no host.

**Rejected.** A gap for every restore that finds no snapshot at its current hosts. It is false for each wallet that has not synced since the change.

**Cost.** One more upload to each other open host, after a change of the hosts or a host's loss.

**Tests.** `restore_reports_loss_of_added_hosts.sh`, also with `LOSES_DISKS=1`. In `mail/tests.rs`: `reports_the_loss_of_both_new_hosts_after_a_restore_from_the_former_ones`,
`reports_the_removal_of_hosts_that_a_late_snapshot_names` and `reports_no_gap_for_finished_hosts_that_an_old_snapshot_names`.
