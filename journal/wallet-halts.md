# Why wallets halted

This entry is about the wallet of the first circuit, which is deleted. [The wallet's driver](wallet-driver.md) describes its successor.

**Problem.** A restore ran for 27 minutes on a ledger of 2.5 million notes. The benchmark's real wallets had no result after 120 s on ledgers of
over ten million payments. These had different causes. All times here are single runs of the development profile, at a load average of 100 to 300 on 32 cores.

## The restore

A lookup rounds its start down, so that banks do not learn it, and then searches a limited number of directories from there. A restore rounds to the start
of a window, and searches one. Windows of 20,480 notes and directories have different boundaries. For a change just after a boundary, the step searched the previous
directory, advanced no watch, and was planned again unchanged.

The same fault stopped any routine sync whose rounded range had more than eight directories, which is about four hours at 3,000 payments/s. No test had a ledger of that size.

A step now starts no earlier than the previous one ended, unless a new watch does. `restores_change_that_follows_a_directory_boundary` needs only 66,000 notes, and
sent 1,000 requests without a result before. `searches_no_directory_twice` plans lookups on ledgers of up to 2^31 notes.

The loops in `fetch_missing_paths` and `start_round` were wrong guesses. Each of their iterations completes a path, raises the height, loads the key, or is under the timeout.

## The benchmark's wallets

They had not halted. Each receives a payment every 3.5 s and syncs only at the end, so that sync reads every window of the ledger. A bank took three
reads for each position of a window, and decoded each payment twice. The store now reads ranges.

| The final sync of three wallets, with `retention_seconds = 2` | Windows | Time |
|---|--:|--:|
| Before | 10 | 24 s |
| With range reads | 10 | 2.6 s |
| The same | 16 | 4.9 s |

A sync also lost all its notes if one request failed. It now applies them after every eight windows, and saves once a second.

The cost is still linear, at about 0.3 s for each window. The profile is flat: 31% kernel, 18% allocation and copying, 10% the runtime and 9% SHA-256, over 160 queries for each window, each sent twice
if it is archived. After an hour the benchmark's wallets have 1,000 windows to read, so they can still exceed its limit of 120 s. That limit was not changed.
An hour's run with an archive, 1.8 million payments and these fixes had no `wallet_failure`. No ledger of ten million was run again.

## Tests that failed under load

Six wallet tests were reported to fail on a loaded machine, without their names. Each of the 27 ran once or twice at those load averages after the changes here and
in [Wallet profiles](wallet-profiles.md), and none failed. The cause is therefore unknown.
