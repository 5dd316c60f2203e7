# Connection attempts exhausted the benchmark's file limit

Status: fixed

**Found.** Two runs of all tests at load averages of 370 and 440, in which the process of the cluster tests reached its limit of 20,000 files. A model then reproduced it with one network.

**Causes.**

- A link's client started an attempt every 200 ms and kept each for 15 s, so it held 75 sockets to a silent or slow peer. The emulator holds one or two descriptors for each
  attempt of every bank. A real bank held them too, for each process that it could not reach.
- The emulator kept an attempt that its client had abandoned until the target closed it, or until its own connection to a full backlog timed out.

**Fix.** Attempts start as often as before, but every second one ends after 0.4 s, every fourth after 0.8 s, and so on. The first still gets 15 s, and at most nine are open.
The emulator drops an abandoned attempt while it connects, and closes both ends after a reset.

| Most descriptors of `septet-bench run`, one run each at 5 payments/s on an overloaded machine | Before | After |
|---|---|---|
| No fault | About 880 | About 880 |
| One bank paused for 70 s | 400 more each second, up to the limit | 2,511 |
| Three banks cut off for 23 s | 11,600, and the limit at the end of the partition | 2,440 |

**Cost.** After a silent outage, a connection whose handshake takes over 0.4 s can take up to twice as long.

**Tests.** `keeps_few_attempts_open_to_a_silent_server`, `closes_an_abandoned_attempt_while_the_backlog_of_its_target_is_full` and
`closes_a_reset_connection_whose_target_stays_silent`. `connects_to_a_slow_server` checks the cost.
