# Making a reveal yield to payments

**Problem.** On one machine, a reveal of 50,000 payments raised the p99 of payments from about 200 ms to 410-500 ms for
three seconds. That is enough to decide the p99 of a 180 s run. Custodians ran at niceness 10, but the three recipients'
consoles verified shares at normal priority. The custodian also lowered its priority after its thread pool had started,
and Linux keeps a priority per thread.

| Option | Result |
|---|---|
| Consoles at normal priority | Seven 4-core banks at 8,000/s: the reveal took 7.6 s, and the run's p99 was 1,067 ms |
| Whole console and custodian at niceness 15 | The same banks: 18.3 s, and p99 581 ms. Other changes landed in between. **On two cores two freeze tests failed:** the freezes committed only after the payments had stopped |
| The console's thread pool at niceness 10, with the collector's tasks moved into it | Freezes were no longer starved. But the one full-size `peak.toml` run, with `--thread-count 4`, had not finished after seven minutes, and its logs were lost. A deadlock through work stealing is a guess, not a finding |
| **The console's thread pool at niceness 10, and the collector outside it** | Kept: `peak.toml` completes, with the reveal in 2.5 s. Work that the collector does on its own threads still has normal priority |

The second option was a one-line change and a mistake. The console also gathers approvals and submits freezes, so on a
saturated machine payments delayed a freeze, which is the opposite of what a court order needs. No test on 32 cores showed
it. Priority cannot remove the effect either: with the second option on 32 cores, p99 still reached 380-480 ms during the
reveal, probably because the virtual cores share physical ones.

## Pacing

Priority was not enough, so the next attempt limited how much of a reveal runs at once. Each row is one run of
`peak.toml`, shortened to between 11 and 61 s, on one 32-core machine. The p99 of an ordinary second is 190 to 210 ms.

| Collector | Window, threads, validator queries | Seal, ms | Reveal, s | p99 of the reveal's seconds, ms |
|---|---|--:|--:|---|
| Normal priority | 32, 8, 4 | 10 | 2.3 | 297, 396, 412 |
| In the low-priority pool | 32, 8, 4 | 10 | 2.3 | 350, 312, 264 |
| The same | 32, 8, 4 | 20 | 2.3 | 325, 321, 275 |
| The same | 4, 3, 2 | 20 | 2.9 | 250, 230, 244 |
| **The same** | **6, 4, 2** | 10 | 4.1 | 264, 260, 256, 256 |

The last run met a slower host: its proofs took 81 ms instead of 60. On an idle ledger the kept limits cost nothing
(1.47 s), because three recipients and seven custodians still fill the machine. The pool did not hang in any of these
runs, and no task in it waits for another, so the earlier hang remains unexplained.

## The last sync

A reveal of 500,000 payments stopped all commits for 1,043 ms as it ended: three recipients each synced their whole sealed
bundle on the ledger's disk. With a sync every 8 MiB, the longest gap was 83 ms, and the reveal took 14.5 s instead of
13.2 s (one run each).

## Scheduling and timeouts of a collection

The answer is the `SignedChunk` under HPKE (RFC 9180): base mode, DHKEM(X25519, HKDF-SHA256), HKDF-SHA256,
ChaCha20-Poly1305, `info = "septet/sealed-chunk/v1"` and no associated data. Shares are deterministic, so a request can
be repeated. A custodian divides its threads equally among calling banks, and a bank's part equally among its orders.

A recipient asks all seven banks for every chunk, and decrypts a chunk at its fifth valid answer. After the last row it
waits for the remaining answers as long again as the rows took, and at least five seconds. A bank that has not answered
by then is reported as silent. A relay for a court cannot judge answers, so it retries for at least 15 seconds, and waits on while one arrives every five
seconds, once for each six chunks at most. After a resharing, unfinished chunks are requested again in the new epoch.
