# Replacing keys and banks on a running ledger

## Problem

Five of a bank's seven keys were permanent, so one theft used up half of the fault tolerance for the life of the ledger.
[committee-chain.md](committee-chain.md) covers what clients verify. This entry covers the banks, and the defects that reviews and runs found.

## Decisions

These options were compared by argument; none of the rejected ones was built or timed.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a process changes its keys | It records the change and executes itself again, on the tested path of a crash | Swapping keys in every link and queue would avoid the pause, with a second set of states to get wrong |
| How to find every use of the founding keys | `Genesis` lost `get_bank` and its ability to verify, so such code does not compile | A search by reading had missed `key status`, `wallet show` and the console's initial approval keys |
| The console's disk after a new result key | Copy each database under the new key and rename it, with the key file last, so every step can be repeated | Keeping the old seed as a storage key, the first attempt, left the stolen key useful for every later backup. `PRAGMA rekey` would need an argument about its journal after a crash |
| Deposit ids and old anchors | Keep two derived keys | A new hashing key would let a restored console accept a used deposit reference. A new anchor key alone reports a false gap |
| Evidence by a replaced custodian key | Refuse it without suspending the accuser | Accepting it lets a thief name the successor |

## Defects

A model review listed the first six. Each was real.

| Defect | Fix | Test |
|---|---|---|
| A withheld `ReplaceApprovalKey` undid a replacement. So did `ReplaceEncryptionKey`, and a replaced key could return | Block time bounds their deadlines; `key_in_use` | `lets_no_withheld_or_later_resolution_undo_a_replacement` |
| Custodians verified orders from genesis, so a reveal after a change timed out | The chain | The Python suite failed this way before the fix |
| The ceremony took the founding console keys | The board applies replacements in ledger order | `counts_only_the_new_console_key_after_a_replacement` |
| The console took the founding keys | The chain | `keeps_records_and_results_under_new_keys` |
| A wallet accepted a backdated certificate | The checkpoint must follow the anchor | `refuses_a_certificate_that_replaced_keys_backdate_for_a_later_payment` |
| Evidence from just before a change suspended its honest accuser | See above | `refuses_evidence_by_a_replaced_key_without_suspending_the_accuser` |
| `resolution submit` at the changed bank reported "not committed" after 60 s, because the change ended its connections. Found by following the guide | It also watches `committees.bin` | The console's test |
| An honest worker's certificate with a replaced key's acknowledgement raised the critical violation alert. Found in the logs of a run without violations | It is dropped | `follows_new_rules_keys_and_operators` |

**The worst defect came from a second model review.** We had assumed that forging for an ended epoch takes five of its keys. It takes three:
[speculative execution](speculative-execution.md) lets two honest banks sign a block that is then abandoned, and a replaced key with two faulty
banks completes the certificate. Served to the old code, a false checkpoint of epoch 0 halted all six running validators. Banks and wallets now
accept from a bank only the current epoch and the previous one's last checkpoint. Files from before a change cannot be protected that way, and
[committees.md](../docs/protocol/committees.md#what-a-replaced-key-can-still-do) states the bound.

## Runs

All ran on a shared 32-core machine with a load average of 50 to 165, in the development profile. The last three rows have the fix for ended epochs, and the last two the corrected checker.

| Workload | Certified | Longest commit gap | p99 | Violations |
|---|--:|--:|--:|--:|
| `reconfiguration` | 45,147 of 45,147 | 1,679 ms | 2,378 ms | 0 |
| | 45,148 of 45,148 | 1,444 ms | 2,084 ms | 0 |
| | 45,154 of 45,154 | 864 ms | 1,186 ms | 0 |
| `stolen-keys` | 45,103 of 45,103 | 2,726 ms | 5,660 ms | 0 |
| | 45,107 of 45,107 | 1,384 ms | 2,559 ms | 3 |
| | 45,111 of 45,111 | 1,432 ms | 2,321 ms | 0 |
| | 45,108 of 45,108 | 2,355 ms | 4,377 ms | 0 |
| | 45,110 of 45,110 | 1,487 ms | 1,745 ms | 0 |

Two more runs of `stolen-keys` at 300 payments/s had no violation.

**The three violations** have one cause: bank 6 was not blamed, and the generator then never read the rows, which the console had after 585 ms. That run's
logs were lost. Four further runs waited in the same way and were stopped. In each, the custodian of the bank that was not blamed had never served the order, because its
twin validator kept falling behind, and all three recipients had reported the bank that did answer. The checker's expectation was wrong for a bank with a Byzantine validator.
It now requires that bank's blame only for bad shares that a console has received, and a separate model review accepted the change. In the last run, only bank 6 was blamed.

The cluster test once had a commit gap of 26 s, at a load average of about 300, and its logs were not kept. Five later runs had 1.4 to 3.3 s. The cause is unknown.

The guide's procedures were followed with the real commands on a test network: six keys of one bank, a new operator on other ports with TLS, a decryption key and a resharing. A payment
of epoch 0 was revealed to the new operator after three resharings. A certificate of epoch 2 verified from `genesis.json` in `septet audit` and in Python, and its receipt in the wallet.

## Not solved

- A bank or wallet that has not learned of a change still counts the replaced keys. Forward-secure signatures would not help against a thief who does not evolve the key.
- The replaced keys of `stolen-keys` are refused at the link, so the run does not exercise their signatures. The store's, the wallet's and the Python tests do.
- A new operator gets no identity records and no deposit references from its predecessor.
- A full-size ceremony has not run after a change; the test uses a small circuit.
