# The wallet's network

## Problem

The wallet's core asks for witnesses, submissions, deliveries and lookups, and trusts every answer. `septet-wallet-network` must verify them all, and keep answering while one relay, one host
and two banks are down, hung or lying. A person's payment is a new process, so it pays for every connection and knows only what the last process has saved.

The first clients of relays and hosts each had their own fixed hedge of 700 ms. One slow read could become four requests, and every request of an overloaded system became at least two.

## Round trips of a payment

| Step | Round trips to the relay |
|---|--:|
| TCP and TLS, during the passphrase hash | 2 |
| The context, from two hosts at once | 1 |
| Tiles, and the parameters or the freeze list if they have changed | 0 or 1 |
| The notice, during the proof | 0 |
| The submission | 1, and the commit |
| The receipt, until the shop's long poll returns | 1 |
| The payer's own position: a context and a tile, beside the receipt | 2, which the shop does not wait for |

These counts are read from the code. The receipt first carried the note's position, which put the wait for an anchor and two round trips before the shop's "paid". The position saves the payee a precise tile request only
with its twelve siblings, and those are almost never complete just after a commit. So the receipt now leaves with the certificate.

## Failover

| Question | Choice | Rejected |
|---|---|---|
| Is the relay silent, or the gateway? | One schedule over the pairs of both, which adds one attempt at a time | A hedge for each layer, which multiplies. A probe of the relay, which a lying relay answers |
| When does a hedge start? | After 100 ms and twice the measured latency. The estimate rises by half of a slower sample, and falls by an eighth | A fixed delay, which is too long at 30 ms and too short in an overload |
| How many? | A budget of a tenth of the requests. A hedge that wins earns two more, so a hung relay is left quickly | No limit |
| A new process in an overload | It hedges its first request, the context, and learns the latency from it | A stored budget, which would be full again for a person who pays once a day |
| A submission | No hedge. After three lost attempts, its own retries change the relay | A hedge of each of its three attempts. A backup through the second relay, which would show two relays every payer |
| Which bank first? | The signers of the newest checkpoint, which the wallet has anyway | The banks' health reports, which would cost a read |

A relay that carries the context and then drops only submissions costs 750 ms once. A client without any stored latency waits 700 ms for a hung relay.

## Other decisions

- **Private reads pass through the relays.** `ApiClient` takes a tunnel, so the failover between banks exists once. A directory of a restore can have 4 MB, so responses got three larger sizes.
- **A receipt's ciphertexts derive from the seed.** Storing them before the first write would have cost a sync of the disk on the way to "paid". Only the write to a second host that has failed is stored.
- **A restore first fetched each operation from one random bank**, to avoid a table of bodies. That [linked them](wallet-leaks.md), so the table now exists.
- **Proving keys come in parts** of 63 KiB to 1 MiB, by the time that the last part took. The hash covers only the whole key, so a mismatch excludes every bank that supplied a part.
- **Each host has its own long poll, which outlives the other's responses.** Restarting both after each response would let a host that answers at once starve the other.

## Bugs found in the hosts and their client

| Bug | Fix |
|---|---|
| A host stopped following the ledger while each bank's freeze list was ahead of the checkpoint that it had just sent, as in a run of lifts. It also kept only three roots | It applies the changes up to the certified root, and keeps 32. `serves_every_root_of_a_run_of_lifts` timed out before |
| After a committee change, a lying host's old context won over an honest host's new one, which did not verify yet | An invalid certificate outranks a context that is not recent, and causes a refresh. It has no test |
| A repeated delivery failed if its one remaining write failed, although a host had the message | It fails only if no host has ever acknowledged |
| A response that took over 20 s failed, however steadily it arrived | The timeout restarts with each 4 KiB |
| A request for a gateway without a key fetched the discovery document each time | At most once a second from each relay |

## Measurements

These are single runs of `tests/wallet/routes.rs` on loopback, with simulated proofs and a ledger of under 300 notes. The processor was an AMD EPYC (Zen 5, AVX-512 IFMA), with a load average above 300 from builds.

| Case | Result |
|---|---|
| Five payments | No read at a bank |
| A payment and the payee's sync, with one bank paused, one killed, and one relay and one host newly paused | 0.7 to 1.1 s in three runs |
| The same, with both hosts newly paused | 6.1 s, since each of several reads first waits for the hosts |
| The same, with both hosts killed | 0.13 s |
| A sync that finds five payments | 124 kB at the hosts, of which 25 kB were retries because the hosts had just started. The search for deposits and for other copies' operations added 106 kB at the banks |
| A restore of 130 operations without hosts | 0.4 to 0.6 s, and 1.7 MB |
| A restore of 1,000 payments without hosts, just after them | 6.2 s and 9,034 requests, where about 1,100 would do |

That test found three mistakes. A download of the proving key gave up at a relay's rate limit. A sync waited its whole timeout for two hung hosts before it asked the banks. The request for a position at the banks had a parameter that they refuse.

## Not done

- Nothing is measured against the latency targets, on a slow link, or at full size. No test has a committee change, a restart, a new directory or a bank that lies about a proving key.
- The lookup of a state starts at the registration unless an earlier lookup has covered it. The core knows a later bound, the position of the previous state.
- A host that starts while the freeze list changes in every block gets no first copy until that pauses.
- The witness has no hold leaf, because no order creates one yet.
- `Statistics` does not count direct connections to banks.

## How many hosts a wallet asks for a context

A response that fails its check counts as a failure of that host, and the client asks the next. An old context is the only lie that verifies. It could mark a payment with an unusual anchor, so the client asks two hosts and takes
the newer context. It waits 100 ms for the second, unless that host has failed recently, and 2.2 s if the first is older than 2.5 s.
A wallet that only needs a later anchor than that of a new certificate or of a recent context asks one host. It asks the second if the first fails, has an old context, or is silent for a hedge delay.
