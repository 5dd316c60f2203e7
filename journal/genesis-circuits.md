# The circuits of a new ledger

A wallet on account states needs two circuits and a monthly key. A genesis had room for one circuit, and a production ledger opened one ceremony, for the first circuit.
All figures are from an AMD EPYC (Zen 5) with AVX-512 IFMA, shared with other builds, and from the dev profile.

## Test networks

| Option | Result |
|---|---|
| Add both circuits by resolutions after the start | Every test would wait for four resolutions, and the benchmark's base state would precede its circuits. It remains only for test networks of earlier releases. |
| A list of circuits in the genesis | Chosen. A list of one keeps its JSON field and its bytes, so earlier ledger ids are unchanged. A longer list starts with the byte 0, which no circuit version has. |

The account circuit is version 2 and the sweep circuit version 3 on every ledger, whether or not it has a version 1. An upgraded ledger gets the same numbers, and the
ceremony's formats, which imply the first circuit for version 1, need no new case.

The proving keys have 12.4 MB (first), 14.7 MB (account) and 61.0 MB (sweep). Seven copies would be 617 MB for each of the hundreds of networks that the tests create. The banks'
files are now hard links to one copy, so a new devnet has 102 MB, against 97 MB in 0.3.0. A test program generates its parameters once.

| `septet devnet up`, two runs each, at a load average of 35 to 50 on 32 cores | Until the files exist | Until ready | CPU time of the command |
|---|--:|--:|--:|
| 0.3.0 | 1.4 s | 2.5 to 2.6 s | 1.8 s |
| Three circuits, generated in parallel | 2.9 to 3.5 s | 4.3 to 5.3 s | 6.1 to 6.7 s |

A cache of the parameters on disk would remove that difference. It was rejected, because all test networks of a user would share one trapdoor and a file outside their directories.

A custodian, and not a worker, reports that the newest anchor has no monthly key. A load balancer polls workers, and must not remove them while they can still settle payments of another circuit.

## Production ledgers

| Option | Result |
|---|---|
| Two `OpenCeremony` resolutions after the start | Two more rounds of five approvals, and the second must wait for the first ceremony |
| A rule that format 4 starts with these two circuits | Execution would depend on the software's list of circuits, which a correction changes |
| One phase 1 for both circuits | It saves a fifth of phase 1, but changes the transcript and its security argument |
| The genesis lists the ceremonies | Chosen. The operator's steps stay `genesis create` and one `ceremony run`. |

Execution opens the next planned ceremony at the entry that adds the previous one's circuit. That needs no new state. It is safe for these reasons:

- It has the effect of an `OpenCeremony` resolution, and all seven banks have compared the fingerprint of the plan.
- `AddCircuit` must name the open ceremony, whose version is the highest so far, and the plan's versions are consecutive. No version is therefore used twice.
- A resolution that supersedes a planned ceremony uses up the next version. The superseded one can then never be added, so it opens no successor.
- A genesis before format 4 cannot have a plan, so the replay of earlier ledgers is unchanged.

The default turn timeout now grows with the circuit's domain. With 60 s for the sweep circuit, slower banks would lose races and repeat their work.

## Monthly keys for wallets

A wallet needs the anchor's month and key, verified, without a round trip. `parameters_hash` already commits to the schedule, so banks and hosts serve the parameters and the schedule as one immutable
value under that hash. The first draft made the schedule optional. A host could then have sent none, and the wallet would have cached that answer under a valid hash until the next dealing. The schedule is
now required whenever an accepted circuit needs it, and an empty one has a proof too. That proof was at first only a digest, which a host could [forge](link-review.md).

## A real run of both ceremonies

Seven banks ran both ceremonies on one machine of 32 cores, at a low priority and at a load average of 170 to 450. The elapsed times are therefore upper bounds.

| Step | Account circuit | Sweep circuit |
|---|--:|--:|
| The first four contributions to phase 1 | 68 s | 246 s |
| The fifth, and the derivation of phase 2 | 240 s | 1,301 s |
| Phase 2 and the approvals | 48 s | 770 s |

Each bank used 38 to 40 core-minutes in all, and the transcripts have 63 MB and 251 MB. Six banks finished. The validator of bank 6 stopped during the last phase, and the others completed without it.
The derivation dominates: each bank multiplies every coefficient of the matrices separately, without the vector arithmetic of `septet-curve`.
