# One page or one host could stall every sync

Status: fixed

Found by a model testing the hosts. 64 receipts with a future time failed every sync. A host that kept announcing more pages stopped a started shop. On a slow link, the fuller mailbox was never read.

**Cause.** Each unverifiable receipt refreshed the committees within the host's timeout. The listener reset the sync's count of fruitless pages, which ignored time. The wait for the second host ignored arriving bytes.

**Fix.** The committees are refreshed once for each read, outside that timeout. Listener and sync have their own counts, which also end after half of the timeout. The wait continues while bytes arrive, up to 1 MiB, and a scan that cannot succeed does not cancel it.

**Cost.** A mailbox that is full of junk takes more syncs on a slow link.

**Tests.** `stops_reading_endless_pages_beside_a_listener` and `reads_a_page_of_receipts_from_the_future_with_one_refresh`. The cases are `future_receipts_stop_every_sync.sh`, `host_pages_stall_sync_and_shop.sh` and `slow_download_never_reads_fuller_mailbox.sh`.
