# A rejection misses a standby's approval that only silent consoles hold

Status: fixed, except for a clone that leaves no trace on the ledger, which is [the snapshot's issue](../open/machine-snapshot-revives-token.md)

**Found.** A model that fixed [rejections after a pause](rejection-directly-after-a-pause.md) noted it. `order reject` succeeds although the bank's standby has approved the order, if every console
that has this approval is silent for 5 s or runs 0.2.0. The approval still counts, and supersedes the rejection once the console reads it, as a later approval would.

**Cause.** An approval is final once one console has stored it, and spreads only afterwards.

**Rejected.** Waiting for all six consoles lets one bank block every rejection, and still misses an approval that only the standby has. Waiting for four finds an approval only if three
have it, or more if some are faulty. An approval would then have to wait for those copies, yet it counts from the first one, even if the others fail.

**Fix.** The rejection is stored and published in any case, so no bank can block it. It is reported as unconfirmed if a console is silent and a second console may have run: the
audit log has a restore or a gap since the day before the order arrived, or the newest anchor cannot be read. A restored standby anchors as soon as it starts. The limit of a day
keeps one silent bank from failing every rejection for the 90 days of an approval period after a restore.

**Test.** `confirms_no_rejection_while_a_silent_console_may_have_the_approval_of_a_standby`.
