# An interrupted payment that was repeated over a day later paid twice

Status: fixed

- **Found by:** a model reading the wallet's guide, which says to repeat an interrupted command.
- **Cause:** Without a request or `--id`, the wallet forgot an unacknowledged payment a day after its commit, so that the next month's equal command would pay. Both readings of that command are plausible.
- **Fix:** It forgets none, and fails with `possible_duplicate` after a day. The refusal does not clear the entry, because a program that retries would then pay twice. An option that confirms a new payment
  would do the same when it is itself interrupted, so the answer is `--id`. A command that was refused before any attempt now leaves no entry.
- **Test:** the case `wallet_repeat_after_a_month_pays_nothing`, which expected the second payment before.
