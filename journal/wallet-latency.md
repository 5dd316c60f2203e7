# Latency of wallet commands

This entry is about the wallet of the first circuit, which is deleted. [The wallet's driver](wallet-driver.md) describes its successor.

**Problem.** A whole `septet wallet pay` on eight cores should take under 0.5 s, and three of nine runs took longer.

## Huge pages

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

## A payment right after another

It spends the first one's change, which needs the next anchor. On an idle ledger that block comes a second after the
last one, so eight of nine such payments took 1.1 to 1.2 s. This is left as it is: more frequent anchors would show more
precisely when each payment was proved.

## Unreachable and slow banks

With every bank down, a command retried for its 20 s timeout. It now fails in 0.6 s if too few banks accept a
connection. A bank that accepts one and stays silent still gets the whole timeout, as a slow Tor circuit needs.

The proving key came from one bank at a time, so a bank that sent a byte a second held it for 600 s. A minimum rate
would also fail honest banks over a slow link. Another bank is now asked every 3 s, up to three at once, which at worst
triples a download of 12 MB.
