# A command paid nothing a month after its interrupted run

Status: fixed

**Found** by a model testing the wallet. February's rent counted as a repetition of January's.

**Cause.** The day was measured by the ledger time in the file, which had not advanced.

**Fix.** If the local clock shows that an unacknowledged payment is over a day old, the wallet syncs first. The ledger's time
still decides.

**Test.** `tests/cases/wallet_repeat_after_a_month_pays_nothing.sh` and
`asks_for_the_ledger_time_a_day_after_an_unacknowledged_payment`.
