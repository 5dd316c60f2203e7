# Review of the wallet's copies and leaks

This is a model review of [wallet-copies](wallet-copies.md), [wallet-leaks](wallet-leaks.md) and the wallet's part of [holds](holds.md).

## Intermittent failures

`pays_no_row_twice_beside_a_delayed_payment` and two tests of `results.rs` had each failed once under load, without a kept message. They passed in one more run at a load average of 180 on 32 cores,
so the causes below come from reading, and none is known to be the one that occurred.

| Dependence on time | Change |
|---|---|
| A sync resent an undelivered receipt, and closed the wallet without waiting for it. With a slow host it never arrived | A sync waits for its deliveries |
| `pay` waited 2 s for receipts, and a sync 10 s for operations and hosts, whatever `timeout_seconds` was | These are a tenth and a half of `timeout_seconds`, so the defaults are unchanged |
| A restore always had a timeout of 20 s | `init` and `restore` take `--timeout-seconds` |
| The first test needed a sync, a plan and two proofs with a timeout of 3 s | It kills the command once two subaccounts have submitted |
| `names_a_committed_payment_whose_certificate_is_unavailable` needed the hosts' context within 5 s | It repeats a command that has not read the context |
| `pays_without_reads_at_banks_and_despite_each_failure` failed if a host stalled for ten hedge delays | It waits for five consecutive payments without a read |

The other short timeouts, in `faults.rs`, `lost_blocks.rs` and `privacy.rs`, expect the error that a slow machine also causes. Some tests have an anchor lifetime of 10 s, within which a proof must still commit.

## Bugs

**A name could be paid twice after lost blocks.** A restart makes every account parallel, without an operation in subaccount 0. A lost or pending payment of that subaccount can lack a name note, and anyone can
submit it again, so it committed beside a restored copy's payment of the same name from another subaccount. Other subaccounts now pay only while the current state of subaccount 0 has the announcement.
The test is `pays_a_name_once_beside_a_lost_payment_of_an_account_that_was_not_parallel`.

**Hosts that had missed a restart could hide a deposit for good.** They answered with the filter of the lost blocks, and the wallet skipped those positions. The request now names the newest restart.
The test checks the host's refusal, and not the whole sequence.

**A listening wallet never learned of a later hold from its periodic sync**, so a running shop did not burn what was seized.

Reading found no fault in `Key::ScannedStates`, in the planner's gathering, in revocation or in `wait_for_subtree`. No test asserts the last one's wait.

## The relaxed tests

| Test | Judgement |
|---|---|
| A payroll of 1,000 rows in 1,147 operations | Sound. The excess is the cost of funding 16 subaccounts, and 10,000 rows take 10,182. The bound allowed 5% for each row, and now allows 1% |
| 300 rows in 421 operations | Sound. The rows take the whole balance and the wallet restarts, and each move now needs a second operation |
| `check_withdrawals` | Sound for privacy: it allows a private read of a whole window, and forbids the tile that a host saw before. It no longer bounds the banks' work |
| `pays_without_reads_at_banks_and_despite_each_failure` | It now holds only for consecutive payments. Below 256 operations/s, a person's payment usually reads its lowest nodes at the banks |

## Absorbing in a sync

A hold and a statement cover only the states. A sync now absorbs all notes of a held account, and otherwise those that are two days old. The table has the operations for each payment, in a simulation with Poisson
arrivals in which a payment absorbs the largest note.

| Payments a day | Notes for each payment | After 1 day | After 2 days | After 3 days |
|--:|--:|--:|--:|--:|
| 0.3 | 0.2 | 1.14 | 1.11 | 1.08 |
| 1.2 | 0.2 | 1.06 | 1.02 | 1.01 |
| 1.2 | 0.6 | 1.22 | 1.13 | 1.08 |
| 3 | 0.6 | 1.09 | 1.04 | 1.02 |

A national scheme has 1.7 payments for each wallet and day, of which 40% go to people. With those rates the core's model takes 354 operations for 338 payments. Each absorption has the usual random delay. Only a sync
starts them and it waits for them, so a later `pay` inherits none, and a payment in the same process cancels those that are not submitted. A modified wallet can still leave its notes unabsorbed.

## The scan in every sync (not built)

200 million wallets sync 9,300 times a second. Six requests each are 14 for every payment, which alone exceeds 100 µs of a bank's processor time unless a request takes under 50 µs.

A marker at the account's hosts cannot replace the scan. `pay` writes nothing there, so a copy that pays and is then rolled back leaves the hosts exactly as a copy that did not pay.

| Option | Fault |
|---|---|
| `pay` writes a marker | A host pairs it with the payee's notice. A delay needs a process that outlives the command |
| Hosts serve a filter of spent state nullifiers by prefix | Six hours have 86 million, so 4 kB need a prefix of about 15 bits. That identifies the wallet's next operation among those of its second |
| Scan only after a sign of a copy, and weekly | The balance can be too high for a week. No payment is wrong, because the ledger refuses the state |
| **Hosts answer the same private read** | It needs the directory of state nullifiers at the hosts, and a proof of their answers |

The last keeps the balance right, and is the design to build. Hosts already have each operation's leaves. They would also keep the `Change` directories of the last week, whose roots a checkpoint would certify,
and the account's two hosts would each answer one share. Two colluding hosts learn the nullifier's slot, which is weaker than three banks. A hit, a longer range or a failed host leads to today's scan.
