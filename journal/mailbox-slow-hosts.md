# Slow and lagging mailbox hosts

## A sync omitted payments and reported nothing

A run of `c48464dd` at 3,000 whole payments/s on 50 machines paid all 360,408 payments, and ended with 1,205 `undelivered_payment` and 833 `wrong_balance`.
The first omitted payments were from the second in which a host was paused, so only the other host had their receipts.

A sync gave a suspected host one hedge delay after the first page, and then succeeded. One context that was 100 ms late made a host suspected. That is a good rule for ledger data, which every host has, and a wrong one for
a mailbox. An empty page also arrives sooner than a full one. `reads_a_suspected_host_that_alone_has_a_message` fails with that rule. The large run itself has no record of which hosts were suspected.

| Option | Verdict |
|---|---|
| Fail a sync that lacks one host | One host that is down would stop delivery, against P6 |
| Always wait twelve hedge delays | At least 1.2 s for every sync while a host hangs. The target is 1 s |
| Record a provisional gap | That starts a scan and lookups of all requests at the banks, in every wallet of a host that is down |
| Shorten the wait only for a host that has exceeded all twelve, and report any unread mailbox | Chosen |

An outage ends at the host's next response to any request, or ten minutes after its start. A short wait does not renew it, or a host that is always slower than one hedge delay would never be read again.
The cost: while a host hangs, one sync in ten minutes takes eleven more hedge delays, and misses the target. This is calculated, not measured. A host that refuses connections costs nothing.

`has_unread_mailbox` is also set if a host has failed at once, or if a sync has stopped after 64 pages without a payment. A search of the ledger's outputs, which replaces both hosts, clears it.
The benchmark's last sync runs up to three times while a wallet reports it, as a user would. The checker's rules are unchanged, and apply to the last state either way.

A payer does repeat the write to the second host, but only in `sync` and in a listener, for three days. `pay` does not, since a host could link the earlier payee to the new one by time.
A payer that never syncs therefore leaves one copy, and a payee cannot rely on either host alone.

## Lagging hosts sent wallets to overloaded banks

In a run on 22 machines, each of three hosts refused about 16,000 requests with `unknown_state`, against 57,000 to 80,000 requests for filters. A worker refused 448,700 requests as `overloaded`.

The first guess was a host that is a few blocks behind and does not wait. It does wait, for 1.5 s, and the run on 50 machines, whose banks kept up, had no such refusal.
The metric has no path, so the rest is from reading the code. A host reads the keys of public notes through the same queue of a worker as the wallets' searches. When that queue is longer than 1.5 s, the host refuses,
and each wallet without a filter adds a search to the queue. A wallet also gave a suspected host only one hedge delay, even if it had no other filter, and a request that a host held made that host suspected.

Now the short timeout applies only once the wallet has one filter, and it repeats a request that gets `unknown_state` for half of its timeout. A sync at overloaded banks then waits instead of adding load.
Accepting a filter for fewer positions would be faster, but would omit a recent deposit. A separate queue for the hosts' reads needs a way for a worker to recognize a host, and was not built. The effect under load is not measured.
