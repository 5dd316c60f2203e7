# A shop's backup lost newer records, or paused after a stall

Status: fixed

**Found** by a model testing the shop.

**Symptom.** An older copy overwrote a backup with a newer cancellation and token. After one update had stalled for 20 s, none followed for 200 s.

**Cause.** The check compared only the keys of requests and transfers. The interval was ten times the last duration, without a bound.

**Fix.** Triggers add a row with a random nonce to `revisions` for each cancellation, transfer, token and revocation, and the shop must have all rows of the backup. The faster of the last two updates sets the interval, which is at most five minutes.

**Rejected.** Comparing the tokens themselves, which refuses the backup of a shop that crashed just after a deletion. Counting all transactions, which refuses one that only has a later search cursor.

**Test.** `keeps_a_copy_with_a_newer_cancellation_or_token` and `pauses_longer_only_after_repeated_slow_updates`. The cases are `shop_overwrites_backup_with_newer_records.sh` and `shop_backup_pauses_after_one_disk_stall.sh`.
