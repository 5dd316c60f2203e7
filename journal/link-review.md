# Review of slow links, planned ceremonies and old certificates

A model that wrote none of these changes reviewed them. It is no audit. All figures come from the deterministic simulation or from unit tests, so they depend on no processor. Each has one run.

## Links

| Finding | Before | Result |
|---|---|---|
| Responses to no call counted as progress of every later call, so a faulty server could keep a call open forever | A call with a timeout of 1 s was still open after 60 s | Fixed: only fragments of a pending call count |
| A faulty source could win each comparison with one burst, which cancelled the honest download | 82 s for a download of 2 s | Fixed: a winner that misses twice its estimate displaces no other source. The test allows 10 s |
| If the honest peers had no blocks to serve, a faulty one could hold a state transfer for many minutes by sending 8 KiB/s | By reading | Fixed: the last two peers get 60 s. This has no test. A sole honest holder now needs about 560 kbit/s for a chunk of 4 MiB |
| A longer route that returned within 30 s throttled payments | 14% of the link | Fixed: over 97%. A route that lengthens twice in 30 s still throttles for the rest of that time |
| Each cancellation scanned a queue that a faulty bank can fill, and each write scanned another | By reading | Fixed with an index. Its test checks the order of messages, and measures no time |
| Peers that lack processor time read late, which looks like a full link and makes a worker omit the hints | By reading | Waits no longer count while the own verifier is busy. The simulation has no processor time, so this is untested, and the windows still shrink under such a delay |
| The packing of batches had the layout of the first circuit, and omitted nothing from account operations | By reading | Fixed: 737 bytes instead of 887. An opening, a burn or a sweep still ends the gain for the rest of its batch |

The first fix for the returning route waited for the earlier minimum round trip to come back, and changed nothing in the test. The window now remembers the value that it last adopted, and may always return to it.

By reading, a pause of three banks for over a second also counts as full links, and lengthens batches for up to 5 s afterwards. We left that, because a cap on each wait would hide the long waits of a very slow link.

### Liveness

The leader's argument holds. A wait counts only while fewer than five connected banks are free of a backlog, so two slow readers cannot start one. With two banks reading at 2 Mbit/s and 333 payments/s through the
others, the p99 was 125 ms once their terms had failed. No test withholds only the acknowledgements of bytes. Two faulty banks can still fill a slow link with urgent requests, so the specification now claims less.
A leader whose view timeout is far above its voters' can lose a term through its longer block interval. That needs full links too, and the usual backoff ends it.

### Targets

| Case | Target | Before these fixes | After |
|---|---|--:|--:|
| Goodput at 1,000 payments/s over 4 Mbit/s, as a share of the 520/s that would fill the links | 90% | 307/s, 59% | 354/s, 68% |
| The same at 3,000 payments/s over 12 Mbit/s, of 1,561/s | 90% | | 1,086/s, 70% |
| A freeze in those two runs | 1 s | 530 ms | 460 ms and 1,155 ms |
| Bytes for a gap of 3,000 payments over 4 Mbit/s | 1.3 times | 1.35 | 1.35 |
| Bytes for a gap of 11,000 payments over 10 Mbit/s | 1.3 times | | 1.18 |

The packing probably explains the higher goodput, but we did not measure it alone. Catch-up meets its target at the size for which it was set. Goodput [does not](bugs/open/slow-links-are-not-filled.md).
The tests' limits are now 60% and 1.4 times, and a test that is expected to fail requires 90%.

A refused payment can still be refused until its deadline, because its advantage stops growing at an age of 4 s. We did not change or measure that.

## Execution

The [argument for planned ceremonies](genesis-circuits.md#production-ledgers) holds. A genesis before format 4 cannot have a plan, so its initial state and `AddCircuit` are unchanged. Its ledger id hashes the same bytes,
and the simulation still opens the stored disks of format version 1.

| Finding | Result |
|---|---|
| A host could prove an empty monthly schedule under any `parameters_hash`: it gave no hash of sharings, and `key_state_hash` itself as the hash of the key epochs. A wallet would cache that, and could not pay until the next dealing | Fixed: that proof is now the whole key state. We found it by reading, and the new type cannot express the forgery |
| If a resolution superseded a planned ceremony with the next planned one, `ceremony run` still started with the superseded one | Fixed: an earlier ceremony is due only if its circuit was added. We found it by reading, and only the selection has a test |

## Certificates of earlier releases

Ignoring an older conflicting certificate hides no fork in which both sides continue, because the shorter side's newest block is then the later one at its height, and the longer side halts. If the shorter side has stopped,
the longer one may only log a violation. That case cannot be told from a lost block, and needs three faulty banks. The exception never ends on an upgraded ledger, because a checkpoint does not name its rule version.
The specification promised more, and is corrected.

## Changed tests

| Test | Verdict |
|---|---|
| `restarts_from_a_ledger_copy_that_ends_with_uncertified_blocks` | As strict: it waits for a store snapshot first, and every assertion is unchanged |
| The random scenario erases no disk while no other bank has every block | Sound: readiness forbids that step, which destroys the only copy of the history |
| Seed 281, for accusations after an unknown restart | New fault steps have changed what the seed does. A directed test with the same name replaces it, and reports five banks without the fix |

The three new workload files parse. We did not run them.
