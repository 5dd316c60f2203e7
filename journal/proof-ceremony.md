# Running the ceremony over the ledger

**Problem.** Ten contributions of up to 9.4 MB must be ordered, verified and agreed by banks of which two may be silent
or cheat. A phase 1 contribution has 163,840 points. At the measured 56 us (G1) and 78 us (G2) for decompression and a
subgroup check, decoding alone is about 10 core-seconds.

| Option | Why not, or why |
|---|---|
| Operators pass files by hand | Ten hand-offs between institutions, and a silent bank needs a telephone call to skip. |
| Execution verifies each contribution | Puts pairings and a group Fourier transform into the execution rules. Every restart from an empty disk and every ledger audit would repeat minutes of work, and a cheating bank could stop block execution for seconds at a time. |
| Custodians exchange contributions and the ledger records five attestations | A second availability protocol beside the workers' batches. |
| **The ledger carries opaque parts; participants interpret them** | One execution rule (a byte quota). Order and availability come from the ledger. A participant has no state, so it can be killed at any point. |

The last one was built. Its cost is about 60 MB at the start of the ledger. The result enters the state through an
ordinary five-bank resolution, of whose approvers at least three are honest and have verified the whole transcript.

**Turns.** If all seven banks extend the same parent at once, a phase computes 7 + 6 + 5 + 4 + 3 = 25 contributions to
keep five. Ranking banks by number would make a silent bank 1 cost one timeout per contribution. Turns therefore start
after the last contributor, which makes it one per phase. Turns are advice only, so a wrong clock cannot break agreement.

**Checking the derivation.** A mistake in the Lagrange transform or in the order of the queries would give parameters
that fail only when somebody pays. The test multiplies two contributions' secrets and compares every point with what the
`groth16` crate's own setup gives for the products. It passed on the first run.

**No random beacon.** Bowe, Gabizon and Miers end each phase with one. Penumbra's protocol documentation describes the
form without it, after Kohlweiss, Maller, Siim and Volkhov. That documentation was read; the two papers were not
available.

**On seven 8-core machines.** With all seven banks the ceremony took 2 min 15 s. With banks 2 and 5 silent it took
5 min 58 s, of which 4 min were turn timeouts, and 5.4 core-minutes per bank. The transcript has 61 MB.

Following the operator's guide on those machines found one fault that every test had missed: `key backup` failed in any
directory from `bank init`, because it took the TLS key for a seed. The tests had used devnet directories, which have no
TLS key. The rest of the guide worked: bank 2 replaced its decryption key, the banks reshared and restarted one at a time
(ready again after 1.4 to 2.0 s) while three real wallets paid without a failure, and an order revealed a payment from
before the resharing.

## With cheating banks

Until now only unit tests had a cheating bank. `septet-bench faulty-ceremony` posts invalid contributions from a real bank
directory. It needs the product's participant, which therefore moved from the `septet` binary to `septet-process`. The
participant now takes its constraint system as a parameter, so CI runs a ceremony with two cheating banks over real
sockets in under 10 s, on a small circuit. The full-size test, at 30 core-minutes, stays ignored.

An honest bank ignores a cheating one after its first invalid message, so a run shows two rejections at most. Bank 2
posted a wrong proof in phase 1, and altered bytes in phase 2, which nobody read. Bank 5 withheld its last part in phase 1,
which looks like silence, and negated one point in phase 2. Each then tried to post an approval of other parameters; the
runs do not show whether those arrived before the fifth honest approval closed the ceremony.

The guide was followed by script on seven 4-core machines with 30 ms round trips, first with a development build and then
with the Debian package of `b663ebc`. The table has bank 1's elapsed seconds.

| Event | Cheating, development build | Cheating, package | Silent, package |
|---|--:|--:|--:|
| Bank 2 is named | 33 | 36 | |
| Contribution 4 | 145 | 146 | 185 |
| Contribution 5, and phase 2 is derived | 249 | 259 | 267 |
| Bank 5 is named | 269 | 281 | |
| The ledger has the parameters | 282 | 291 | 426 |

A rejected contribution costs 15 s in phase 1 and 5 s in phase 2, and a silent turn costs 60 s. These banks cheated at the
start of their turns. One that waits until the end of its turn was not measured.

The protocol needed no change. The first pass found these faults around it, all fixed before the second:

| Fault | Fix |
|---|---|
| The manual said to destroy the older backups after a resharing. The newest one, which `key propose` requires, has the old decryption key too, so the old share stayed recoverable. "Wrote 9 keys" instead of 8 showed it | `key backup` says so, and the manual asks for a new backup after the resharing |
| The progress bar showed nothing without a terminal. Cheating banks were named only at the end, without a reason | One line for each step |
| During the 90 s in which phase 2 is derived, the last line made the next bank look late | A line announces the derivation |
| SIGTERM waited for the running computation: 12 s when tried | The participant has its own thread: 15 ms |
| `resolution submit` asked for a console restart that a new approval key does not need | It asks for a backup |
| The guide left `keys.backup` on the machine that it protects | The guide says to move it |

**The second pass** stopped once, because its script predated the enrollment code of `officer confirm`, and continued after
`officer reset`. With 64 wallets paying, the banks replaced all decryption keys, reshared, raised an issuance limit,
replaced bank 4's approval key and restarted in turn. Bank 4's machine was destroyed and rebuilt from its own backup store.
Banks 2 and 5 were stopped for the reveal, so that it needed bank 4's recovered share and its new approval key. The revealed
sender, recipient and amount were those of the wallets. `septet audit ledger` passed at all seven banks.

None of 13,260 payments failed, and the balances matched to the cent. The ledger had about 2,900 further entries, presumably
the note splits of `pay --batch`. Real proofs give little load: 23 payments/s from 16 busy cores, and 7 from 4 cores in the
first pass. These runs say nothing about resharing at thousands of payments per second.

**Secrets.** Each bank searched the files that it published, its logs and its key backups for its current and former keys,
its backup passphrase and its officers' credentials, as bytes, hexadecimal, Base64 and decimal lists. There was no match. As
a control, the same search matched all eight key files and a credentials file. It cannot cover escrow shares and
contribution secrets, which exist only in memory. No log had a wallet machine's address.

**A third pass**, with the package of `2028915`, found no fault. Bank 2 posted altered bytes and was named after 22 s. Bank 5
approved other parameters: while the fifth honest bank was paused, the other four kept waiting, so that approval did not count.
Hard links showed that all seven old decryption keys were overwritten. A withdrawal and an identify order also completed, and
the search for secrets again had no match. Two silent banks were not repeated.
