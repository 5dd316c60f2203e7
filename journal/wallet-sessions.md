# Wallet sessions under load and faults

This entry is about the wallet of the first circuit, which is deleted. [The wallet's driver](wallet-driver.md) describes its successor.

**Problem.** The benchmark's wallets only submitted, over shared connections without TLS, and `pay` was timed only on loopback without
lying banks.

## Changes

The changes were measured only together, and not against the previous code. These gains are calculated for 30 ms round trips.

| Change | Gain | Cost |
|---|---|---|
| One HTTP/2 connection per client, and one TLS configuration for all sessions | Concurrent requests open no second connection | |
| P-256 instead of P-384 keys | A cheaper signature in each handshake. Resumption would link sessions | |
| Spare connections at the first slow handshake or error | A paused bank costs 95 instead of 152 ms | Four more handshakes, also after a false alarm |
| A failed bank's share is reassigned first | One round trip: the replacement could get a share that a healthy bank held | |
| After a failed combination, four groups in parallel | One more attempt instead of up to four | 12 requests, so only for cheap reads |

## Misses

No profile was taken, so each cause here is a hypothesis.

- **Connections.** Sessions opened 4.6 connections with healthy banks. Payees, who never hedge, opened 3.0. A context took 141 ms at the
  median and 338 ms at p99, for 90 ms of round trips, so jitter probably exceeds the 35 ms after which spares open. Opening two instead of four,
  or later, is the next thing to try.
- **Capacity.** A payment takes eight handshakes. The generators used 12 ms of CPU for each, against 2 ms without sessions, and ran 68 ms late at p99
  at 1,000/s. That lag is part of the measured settlement. At 2,000/s and 4,000/s a generator ran out of descriptors within seconds. The same banks
  settled 8,000/s without reads, at a p99 of 766 ms.
- **Collapse.** On a machine with a load average above 300, 240 sessions/s gave 244 certificates of 4,825. Hedging adds work when banks or
  wallets are slow, and nothing limits that.
- **The first payment** follows a deposit, after which the wallet can wait for up to 5 s to hide the link. It is no baseline for consecutive payments.
- **Data larger than memory.** The base state's notes have no tags, so a run's directories cover only its own payments. That test needs a base state with tags.
- **The shop.** At that load average, a run of 100 sales/s failed: the server closed the connection of a long poll. It accepts 4,096 connections, and
  unreported sales had probably exceeded that.
- **The shop's reports** take seconds, against 0.1 to 0.2 s [before private reads](shop-server.md) on a larger machine. Its monitor looks up every
  reserved request, and there were about 10,000. Watching only issued ones was not tried.
