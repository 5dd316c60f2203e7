# A rejection misses a standby's approval that only silent consoles hold

Status: open

**Found.** A model that fixed [rejections after a pause](rejection-directly-after-a-pause.md) noted it. `order reject` succeeds although the bank's standby has approved the order, if every console
that has this approval is silent for 5 s or runs 0.2.0. The approval still counts, and supersedes the rejection once the console reads it, as a later approval would.

**Cause.** An approval is final once one console has stored it, and spreads only afterwards.

**Rejected.** Waiting for all six consoles lets one bank block every rejection, and still misses an approval that only the standby has. Waiting for four finds an approval only if three
have it, or more if some are faulty. An approval would then have to wait for those copies, yet it counts from the first one, even if the others fail.

**Workaround.** After a standby has run, check the bank's decision on the order again once all consoles are reachable.

**Test.** `known_issue_refuses_a_rejection_after_an_approval_that_only_a_silent_console_has`.
