# Relays: the library, the costs and the gateway keys

## Problem

Wallets reached banks through Tor, with a new circuit and TLS connection for each purpose. Those connections and their reads cost a bank up to nine times as much as settlement.
The replacement is Oblivious HTTP. A bank may spend 100 us per payment beyond settlement. A payment causes up to three submissions among seven banks, so each bank decrypts 3/7 of a
request per payment, and about as much again if `pay` reads the status from three banks.

All figures are from an AMD EPYC (Zen 5, with AVX-512 IFMA) that other builds shared.

## The library

The first figures are for decrypting 2 KiB and encrypting 4 KiB, as the minimum and the median of 21 runs of 200 requests, at a load average of 19 on 32 cores.

| Option | Gateway | Client | Remarks |
|---|--:|--:|---|
| `ohttp` 0.9 on `hpke`, X25519, AES-128-GCM | 81 and 87 us | 73 and 77 us | **Chosen.** The suite of the RFC's example |
| The same with ChaCha20-Poly1305 | 67 and 69 us | 76 and 77 us | Measured once and second, so the difference may be warm-up |
| The same with P-256 | 318 and 329 us | 481 and 493 us | |
| `ohttp` on NSS | Not measured | | It needs NSS and bindgen on every build machine |
| `hpke-rs` | Not measured | | Its licence, MPL-2.0, is not in `deny.toml`, and it has no RFC 9458 |
| The HPKE of `rustls` on AWS-LC | Not measured | | Its interface has no exporter, which the response needs |
| Our own RFC 9458 and KEM on an assembly X25519 | Not built | | OpenSSL's X25519 took 38 us here, against 41 us for `x25519-dalek` |

Nearly all of the time is X25519: 41 us for the shared secret, and 14 to 19 us because `hpke` recomputes the recipient's public key for every request. Our own KEM could save the
latter, which is about 7 us per payment and bank. That does not justify maintaining cryptography outside a library.

The library has two gaps. It takes no random generator, so `encapsulate_request` does no I/O but is not deterministic. It also cannot import a secret key, so the RFC's example cannot run against it.
`tests/oblivious-http` therefore reproduces the example with a Python client on `pyhpke`, and then sends that client's requests through real relays to a worker.

## The whole path

`cargo test -p septet-relay --test relay -- --ignored --nocapture` gives the relay and the gateway one thread each, and reads those threads' CPU time. Both hops use TLS and HTTP/2. A request has 2 KiB and a
response 4 KiB, and the gateway's handler only echoes. This is the development profile, with the system's allocator. The ranges are over three runs.

| In flight | Load average | Requests/s | Relay per request | Gateway per request |
|--:|--:|--:|--:|--:|
| 1 | 130 | 1,295 to 1,761 | 136 to 178 us | 157 to 185 us |
| 16 | 130 | 2,467 to 2,713 | 100 to 106 us | 134 to 145 us |
| 256 | 130 | 3,903 to 5,405 | 82 to 97 us | 123 to 137 us |

The threads did not get a whole core, so the rates are lower bounds. The gateway's figure includes the HTTP and TLS that a direct submission also costs. Three submissions are thus at most 59 us per payment and bank
under load, of which about 35 us are new. Three status reads per payment would use the rest of the budget, so `pay` should read from one gateway, or from a host.

## With running banks

`septet-bench` with `uses_relays = true` ran for 10 s at load averages of 120 to 280, so that a thread got a fifth to a ninth of a core. These runs show how the path fails under starvation, and not its capacity.

| Offered | Direct, p50 | Through relays, p50 | Relays' CPU per payment |
|--:|--:|--:|--:|
| 500/s | 263 and 351 ms | 0.9, 3.2 and 8.0 s | 453 to 742 us |
| 2,000/s | 202 to 488 ms | 10, 17 and 30 s | 448 to 845 us |

In the worst run half of the payments missed their deadline, and the checker reported one violation, whose text was not kept. The generator encrypted on the four threads of its simulated wallets, and their send lag reached 8 s
against 30 ms for direct runs. The relay clients now have their own threads. Two runs at 500/s and load averages of 300 and 365 then had a send lag of 0.2 s, but a p50 of 2.8 and 3.1 s,
so the generator was not the only cause. The comparison must be repeated on an idle machine.

The runs also show an amplification. Once responses take over 700 ms, each request is hedged through the second relay, and the wallet adds further banks. At 2,000/s, submissions per payment rose from 3 to between 6.5 and 6.9, each of which can go through both relays.
A client cannot tell a slow bank from a slow relay, so this remains open.

## Gateway keys

A gateway must not be able to give one wallet its own key. Rotation must need no decision of five banks, and a late one must not stop payments.

| Option | Why not |
|---|---|
| Each key in a resolution | A human decision for every rotation |
| The gateway signs its keys | It can sign one per wallet |
| Each gateway publishes keys on the ledger ahead of time | Hosts would need a new kind of operation that anyone can submit. A wallet needs a proof that no newer key exists, and so a change to the checkpoint's parameters, which evidence bundles contain. After a missed publication the fallback key depends on how recent a wallet's view is |
| Keys derived from the worker's signing key | No new secret, but its thief decrypts every recorded request, so rotation gains nothing |
| **A certified Merkle root over 4,096 daily keys from a hash chain** | Chosen |

With the root, rotation is a function of time, and consensus gains one resolution and one field. The price is that a stolen key file opens future requests until five banks replace it. A stolen worker key already takes such a
resolution. Generating a schedule takes about 0.1 s, and its file has 128 KiB.

The first design let a client select the key by its own clock. A wallet whose clock is two days wrong could then not pay, and one that is minutes wrong would stand out at midnight. Taking the time from any relay was
wrong too: a relay that colludes with a gateway could report a rare day, and the gateway would recognize that client behind an honest relay afterwards. The time now applies only to the relay that reported it.

The directory is not part of `parameters_hash`. That would prove its freshness, but change `/v1/status`, the evidence bundle and the stored state. Its proof is the resolution's commit certificate instead, and clients keep the highest version.
The genesis has only the hash of version 0, so verifiers need not parse a directory to compute the ledger id.

## The relay

- Responses are buffered, not streamed. With streaming, one client that does not read would use up the flow-control window of a connection that all clients share.
- The rate limit is a token bucket that a response can put in debt, because a 2 KiB request can fetch 1 MiB. `governor` cannot charge after the fact.
- Clients cancel their backups and hedged requests, so no forwarded request may ever reach its timeout on a connection that has silently broken. The relay therefore fetches the keys on each pooled connection every ten seconds, and discards one that does not answer.
- Test devnets have no relays unless they ask for them, because seven schedules and two processes would add to every cluster test.

## The schedule of a client's attempts

| Rule | Value |
|---|---|
| The first hedge starts after | 100 ms and twice the measured latency, or four times that latency on a new connection. A proxy replaces the 100 ms with 1 s |
| Each further hedge | Waits twice as long, up to eight times the first delay |
| Hedges that do not overtake the first attempt | Are limited to a tenth of a client's requests, and one a second |
| Requests in flight at one relay | At most 512. A further attempt waits for up to 2.5 s, or 7.5 s through a proxy, and then fails |
| A wallet stores | The order of the relays, the latency, and the gateways that have failed in the last ten minutes, which it asks last |

Status 429 is not such a failure. The client repeats the request, and spaces all its requests to that relay: each refusal doubles the interval, and each response shortens it. A request
tries another relay after four refusals. While the client waits for the limit, it suspects no gateway, and does not turn from the hosts to the banks.

A submission has no hedge, because it already goes to [three banks](../docs/api.md#choosing-banks-and-workers). It prefers the banks that have signed the newest checkpoint. If all three attempts
fail or stay silent for 750 ms, the submission's own retries use the next relay.
