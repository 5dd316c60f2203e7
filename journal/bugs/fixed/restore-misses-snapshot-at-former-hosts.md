# A restore missed the snapshot at the former hosts

Status: fixed

Found by a model testing changes of the directory. After both mailboxes had moved, a restore lacked the payments that the wallet had collected and not absorbed.

**Cause.** A new host got a snapshot only after the next payment, and a restore read only the two current hosts.

**Fix.** Each host has its own record of whether it has the newest snapshot. A wallet that is restored, or has missed a version of the directory, reads every listed host once.

**Rejected.** Reading only the next hosts in the ranking is a guess, since several hosts can be added at once.

**Cost.** Such a sync shows the address's key to every host, and reports an unread mailbox while one of them is down, unless a snapshot excludes that host.

**Tests.** `added_hosts_lose_no_payment.sh`, from the case `seed_restore_loses_payment_after_hosts_are_added.sh`, and `finds_every_payment_without_a_gap_through_changes_of_the_directory`.
