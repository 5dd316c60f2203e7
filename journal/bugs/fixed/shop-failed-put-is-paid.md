# A withdrawal whose PUT failed was paid after a restart

Status: fixed

A model testing the shop failed the sync of `shop.sqlite-wal`. The call returned `storage_failure`, which promises that nothing changed, and the next
start found the frames and paid.

A failed commit has an unknown outcome. The shop now answers none of its calls, names the file and exits, so a client handles it like any crash and
repeats the call. The cost is that a full disk stops the server instead of failing single calls.

Test: `tests/cases/shop_failed_put_is_paid.sh`.
