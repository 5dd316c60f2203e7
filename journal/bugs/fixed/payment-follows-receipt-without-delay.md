# A payment follows `receipt`, a repeated `pay` or a killed command without a delay

Status: fixed

A model testing the wallet's sessions found it. On a busy ledger, after 30 idle seconds and `receipt` or a repeated `pay`, the next payment connected within 0.36 s
in all 32 trials. Both commands name an earlier payment to a bank, which could link the two by their times.

**Cause.** A session waited only if the wallet file showed another within 30 s, and a busy ledger. These commands saved neither fact.

**First fix.** The two commands saved the wallet. That left `request --wait`, which has closed the wallet, and every command that fails or is killed.

**Fix.** No delay depends on the time of the previous session any more: on a busy ledger, each session waits. The file can still show a quiet ledger that has become
busy. A session whose checkpoint shows that starts again after a delay, as a sync's already did. `receipt` and a repeated `pay` read no checkpoint, so they
first read the status in another session.

**Cost.** On a busy ledger, a `pay` after an idle time waits 2.25 s on average, and at most 4.5 s. On a quiet one, `receipt` and a repeated `pay` take one more session.

**Test.** `restarts_a_session_when_the_ledger_has_become_busy`, in which four of five commands had no delay, and `draws_from_the_whole_range_at_any_time`.
