# A bank with a recent gap served no payment contexts

Status: fixed

Found by a model testing recovery on running banks. With three banks in their backfill and two others down, all five running banks
were ready, and no wallet could pay. A payment reads its context from three banks. A worker computes that from the tiles of earlier
notes, which an install did not supply, and which the backfill restored last.

The backfill now first fetches the gap's last 16,640 notes and the last million nodes of each upper tile level, as a repair would:
three peers must send equal bytes, and 0.2.0 answers that query too. Its blocks later overwrite them with the same bytes. Cost: each
peer sends up to 76 MB for a year's ledger, again after each restart during the backfill. Such a bank is also
[no longer ready](rolling-disk-replacement-loses-history.md).

Test: `serves_the_recent_tiles_before_the_blocks_of_the_gap`.
