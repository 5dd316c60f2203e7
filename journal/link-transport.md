# Calls between bank processes

## Problem

Batches of several megabytes, consensus votes and queries share links between mutually distrustful banks, and the same
code must run in the deterministic runtime. That excludes gRPC and QUIC libraries, which use their own sockets and
timers. The link is therefore a small multiplexer over `commonware-stream`. The choices below come from argument and from
reading the libraries; no alternative was timed.

| Question | Choice | Reason |
|---|---|---|
| One record per message? | 32 KiB fragments, with a separate queue for one-record messages | At 1 Mbit/s a 4 MB record takes 32 s, during which no vote passes and the peer looks dead. The price is that calls are unordered. |
| Ping and reply? | Unacknowledged heartbeats and a silence timeout that grows | A reply would wait behind queued data, and a fixed timeout would never let a slow link connect. |
| Redial after a failure? | A new attempt every 200 ms, overlapping the earlier ones, [at most nine](bugs/fixed/connection-attempts-exhaust-file-limit.md) | One attempt at a time needs a short timeout to recover quickly and a long one for slow links. |
| Cancel a handler when its caller leaves? | No | Every handler would have to be safe to cancel at each await. |

## Pitfalls

- The runtime aborts all descendants of a finished task. In the first draft handlers were children of their connection,
  so a disconnect would have cancelled them.
- `tokio::sync::watch` wakes waiters in a random order, which breaks replay from a seed. `Notify` does not.
- The deterministic network never frees a bound port, so a test cannot restart a server on the same address.
