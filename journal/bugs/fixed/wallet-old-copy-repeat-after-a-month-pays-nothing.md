# An old copy's command paid nothing a month after its refused run

Status: fixed

**Found** by a model testing the wallet. A backup followed a `pay` that failed with `insufficient_funds`, and that payment
later succeeded. A month on, the backup answered the same command with `was_already_paid`.

**Cause.** The refused command's id stayed unacknowledged, without an attempt whose time could show its age. The wallet
reused the id before it had synced, and only then found the month-old payment.

**Fix.** The wallet syncs before it reuses an id that has no attempt. It drops the id only if the ledger shows that its
payment committed over a day ago, which is the rule for every other id, so no repetition within the day pays twice.

**Cost.** One more sync when a refused or expired command without `--id` is repeated.

**Test.** `tests/cases/wallet_old_copy_repeat_after_a_month_pays_nothing.sh`.
