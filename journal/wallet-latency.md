# Latency of wallet commands

## Problem

The time from the start of `septet wallet pay` to the shop's `paid` should be 0.8 s (p50) and 1.5 s (p99) on 8 cores with round trips of 30 ms, and 3 s on 2 cores at 160 ms from the relay, while two banks,
one relay and one host fail. A sync that finds five payments should take 1 s and 100 kB. Nothing measured either.

`tools/measure-latency` now does. The benchmark supplies the servers, their 30 ms links and the load. Each device is a network namespace whose loopback ports are proxies with a delay, because `netem` was not available
and a SOCKS5 proxy changes the wallet's timeouts. The proxy adds two round trips for TCP and TLS. It omits TLS's processor time and TCP's slow start. The failed servers are paused, which is worse than a refused connection.

All figures below are from an AMD EPYC (Zen 5, AVX-512 IFMA) in the development profile, with a load average of 200 to 400 from builds. **The counts and the sizes hold, but no time is a measurement of a target.**

## The trace of a payment

R is the round trip to the relay, and S that between servers, 30 ms. The trace is one payment on 2 cores at R = 160 ms, on a ledger with 100 payments/s.

| Step | Least time | Ends at | Beside it |
|---|---|--:|---|
| Start, passphrase hash, records | Processor | 233 ms | The seeding of the TLS generator |
| TCP and TLS | 2 R | 553 ms | The proving key loads |
| The context from two hosts | R + S | 793 ms | |
| The instruction is saved | One save | 850 ms | |
| One tile | R + S | 1,054 ms | |
| The attempt is saved | One save | 1,126 ms | |
| The proof | Processor | 1,858 ms | The notice, R + S, which ended at 1,367 ms |
| The submission to three banks | R + S and the commit | 2,294 ms | |
| The receipt reaches the host, and the host the shop | R / 2 + S, and the saves of the host and the shop | 2,534 ms | The payer's own position, 2 (R + S) |

The freeze view and the parameters cost a further round trip only after a change, beside the tile. The links thus take 5.5 R + 4 S, which is 285 ms at R = 30 ms and 1,000 ms at 160 ms. With a commit of about 200 ms, that leaves
about 300 ms of the median's target for the processor and the disks. A hung relay adds 100 ms and four times the latency once, and a hung host 100 ms once in ten minutes.

| Option | Gain | Result |
|---|---|---|
| A notice does not wait for a suspected host | Up to 100 ms where the proof is faster than R + S + 100 ms (calculated) | Done |
| Connect during the passphrase's hash | At most the 60 ms before the first request | Not done. The preferred relay would have to be stored unencrypted |
| Ask for the tile together with the context | R + S | Not done. A tile's request names the anchor's size, so this needs another message |
| Submit before the notice is stored | None, since the proof covers it | Rejected |
| A bank delivers the receipt | R | Rejected. The bank would learn the payee's mailbox |

[Performance](../docs/performance.md#a-whole-payment-at-a-till) has the times on an idle machine, which meet the targets for a payment.

## A sync that finds five payments

A padded request takes 2.1 kB and its response at least 4.2 kB, so 100 kB allow about 13 requests.

| Requests | Count | Size |
|---|--:|--:|
| Context | 2 | 13 kB |
| Mailboxes | 2 | 37 kB |
| The tiles of the five notes | Up to 5 | 31 kB |
| The snapshot, which also deletes the messages | 2 | 13 kB |
| The banks' anchor, for the search for deposits | 6, and now 0 | 38 kB, and now 0 |
| The search for deposits | 3 to 9 | 19 to 57 kB |

| Change | Gain |
|---|---|
| The search for deposits ends at the hosts' anchor, unless the wallet has searched within 4,096 notes | Two sequential round trips, and 38 kB. Three syncs each took 207 kB before, and 151 to 157 kB after, on a ledger with 200 instead of 100 payments/s |
| A suspected host gets one hedge delay instead of two, for the mailbox and again for the snapshot | 440 ms at R = 30 ms while a host hangs (calculated) |

**The target of 100 kB is missed.** The hosts alone take 94 kB. Omitting the search at the banks would come close, but a console delivers a deposit only if it knows the wallet's address, so the balance could be too low.
A sync after 90 days has the same requests at the hosts. Its search for deposits grows with those of the cohort, and has not been measured.

## A payment just after a freeze

Such a payment was submitted, refused and left `pending`. A host's long poll at a bank ended only at a new note or after 1.5 s, and a freeze adds no note. The wallet also reused a context for 300 ms.
The poll now names the known freeze root and parameters, and each payment starts with a new context. Without its wait for the freeze, the demo failed five of five runs before, and passed five of five after.

A window remains between the commit and the hosts' new view: three round trips to a bank. A wallet that submits in it cannot tell its payment from one that the freeze has overtaken, and `pending` is then right, because
a lift can restore the root. The demo learns of the commit from a console, which can be faster than a host, so it keeps its wait.

## A relay's rate limit

A refusal with status 429 moved a request to the next relay, the next host and then the banks, without a pause. The client now repeats it, and spaces all requests to that relay.

| Rule | Refusals among 10,000 requests, 200 at a time, at a simulated limit of 20, 100 and 1,000 a second |
|---|---|
| A refusal doubles the interval, a response removes 1/64, and the pacing ends 3 s after the last refusal | 25,575 at 20. Refusals were rarer than that, so the pacing kept starting anew |
| The pacing continues while requests wait | 490, 945 and 2,881. At 1,000, the rate grew faster than refusals could return |
| **The rate also grows by at most the factor e in a second** | 491, 522 and 296, at 97% of the limit or more |

Concurrent reads of one tile also share a request now, as those of a context already did. With both changes, a batch of 60 rows at two relays with a limit of 10 requests a second took 556 requests and 34 s, of which 122
were refused. It took 8,947 requests and 47 s before, of which 8,159 were refused. These are single runs, and the gain of the shared tiles was not measured alone.

The default limit rose from 100 to 1,000 requests a second, with a burst of 10,000. A payroll of 10,000 rows in ten minutes needs about 270, and a shop with 100 sales/s about 400. The burst covers ten proving keys (all calculated).
The cost is that one address can load a relay, or fill a mailbox, ten times as fast.

## The wallet of the first circuit

That wallet is deleted.

**Problem.** A whole `septet wallet pay` on eight cores should take under 0.5 s, and three of nine runs took longer.

### Huge pages

The guess was a wait for the next anchor, but payments 1.3 s apart varied just as much. User time was constant, while
system time ranged from 0.02 to 0.47 s, and a third of the profile was the kernel zeroing pages. The allocator requests
transparent huge pages, which a process of 0.2 s barely uses. Wallet commands now turn them off.

| Alternating runs, 16 payments each | Fastest | Median | Slowest | System time |
|---|--:|--:|--:|--:|
| Before | 0.19 s | 0.28 s | 0.60 s | 0.02 to 0.47 s |
| After | 0.21 s | 0.26 s | 0.41 s | 0.07 to 0.19 s |

The fastest runs became slightly slower. The two runs above 0.3 s were each the first payment of a new network. "After"
includes two changes that were not timed alone: the proving key loads during the network requests, and a payment leaves
out a note that has no anchor yet if older notes suffice. Under heavy load, `MIMALLOC_ALLOW_THP=0` alone lowered the
median of six from 0.61 s to 0.48 s.

### A payment right after another

It spends the first one's change, which needs the next anchor. On an idle ledger that block comes a second after the
last one, so eight of nine such payments took 1.1 to 1.2 s. This is left as it is: more frequent anchors would show more
precisely when each payment was proved.

### Unreachable and slow banks

With every bank down, a command retried for its 20 s timeout. It now fails in 0.6 s if too few banks accept a
connection. A bank that accepts one and stays silent still gets the whole timeout, as a slow Tor circuit needs.

The proving key came from one bank at a time, so a bank that sent a byte a second held it for 600 s. A minimum rate
would also fail honest banks over a slow link. Another bank is now asked every 3 s, up to three at once, which at worst
triples a download of 12 MB.
