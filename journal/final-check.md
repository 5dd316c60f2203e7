# The final check of 0.4.0

A model that wrote none of the product listed its promises, reviewed the last edit of `tools/history-check`, and ran that tool and `tools/observer`.

## The promises

The list is from the brief, the design and the documents. Unless a row says otherwise, at most two banks are faulty. "Rules" are those of `tools/history-check`, and "bench" is
[the benchmark's checker](../docs/benchmark.md#history-checker). Tests are named by crate and module, and a module without a crate is in `crates/septet/tests`. They were matched to the promises by
their names, and were not read or run for this check.

| Promise | Rules | Tests |
|---|---|---|
| **P1.** An acknowledged payment has a certificate of five banks | `invalid_quorum`, `invalid_path` | Python verifier |
| It survives kills, power loss, and up to four lost disks | `lost_payment`, `unreadable_ledger`, `stale_after_restart` | store `recovery`, simulation `restart` |
| No state, note or id is spent twice | `double_spend`, `paid_twice` | ledger `accounts`, account `ids` |
| **P2.** One total order, which respects real time | `divergent_ledgers`, `conflicting_checkpoints`, `broken_hash_chain`, `real_time_order` | simulation `random`, `byzantine` |
| No payment follows its account's freeze, and all banks have one cutoff | `payment_after_freeze`, `cutoff_mismatch`, `false_freeze` | ledger `freezes` |
| **P3.** No effect and no share before five approvals are committed | `effect_without_five_approvals`, `forged_approval`; both see only consoles | custodian `authorization` |
| Only recipients read a result, which is right and verifies offline | `result_at_other_bank`, `wrong_order_result`, `invalid_evidence` | Python verifier |
| Bad shares are named, block nothing, and frame no honest bank | `bad_shares_not_blamed`, `honest_bank_blamed` | custodian `collection`, `evidence` |
| **P4.** With five banks, payments and orders complete | `stall`, `incomplete_with_five_banks`, `incomplete_payment`, `delayed_order`, `wallet_failure_with_quorum` | bench `faults`, `byzantine` |
| With fewer, nothing commits | `commit_without_quorum` | simulation `random` |
| Resubmission is safe, rejections are true, and no process exits without cause | `unanswered_resubmission`, `wrong_rejection`, `process_exit` | simulation `duplicates` |
| **P5.** Two banks cannot narrow a payment to under 10,000 accounts, or link a wallet's payments | `plaintext_on_ledger`, and `tools/observer` | `wallet/privacy`, api `reads` |
| The keys have no dealer, and two banks cannot stall their generation | bench `too_few_dealers` | escrow `dealing`, custodian `keys`, `month_keys` |
| **P6.** No single relay or host learns who paid whom | `tools/observer` | relay `forwarding`, `keys` |
| They cannot forge or destroy money, and one that fails or lies stops no delivery | `undelivered_payment`, `delivered_twice`, `unknown_history_row`; no well-formed lies | `wallet/deliveries`, relay `failover`, mailbox-host `ledger`, `wallet` |
| Without any host, the seed and the banks recover all money | `missing_history_row`, `payment_lost_by_restore` | `wallet/routes` |
| No false statement has a proof: balance, ownership, escrow, tracing tag and floor | None: all proofs are honest or simulated | proof `circuit` |
| All arithmetic backends accept the same proofs | | curve `verifier`, simd `differential` |
| Money is conserved, and the seven books agree to the cent | `supply_changed`, `wrong_books`, `wrong_settlement`, `wrong_event_feed` | `console/books`, ledger `hold_model` |
| A deposit is credited once, and a withdrawal is paid out once | `deposited_twice`, `lost_deposit`, `paid_out_twice`, `wrong_payout_count` | `console/deposits`, `payouts` |
| Returns, payout files, deposit batches and service accounts | None | `console/returns`, `books` |
| A request, an id or a payroll row is paid once, from any copy of a wallet | `paid_twice`, `repeated_payment_reported_as_new`, `reused_tag` | account `ids`, `wallet/old_copies` |
| A wallet's balance and history are right, or say that they may not be | `wrong_balance`, `stale_balance`, `unsettled_wallet` | account `random` |
| A shop's `paid` is true and final, its feed is complete, and refunds are bounded | `wrong_request_status`, `paid_status_reverted`, `wrong_payment_list`, `excess_refund` | `wallet/shop` |
| Webhooks, scoped tokens and the checkout page | None | shop `webhooks`, `access`, browser `test_wallet_server` |
| A hold keeps its floor, and the debtor spends the rest | `payment_below_floor`, `false_insufficient_funds`, `wrong_held_amount`, `unordered_hold` | ledger `holds` |
| A seizure moves only caught money, once, and is burned | `excess_seizure`, `excess_proceeds`, `unburned_seizure`, `wrong_row_outcome` | `console/holds`, simulation `holds` |
| A statement has exactly the period's payments | `missing_statement_row`, `extra_statement_row`, `wrong_statement_balance` | custodian `statements` |
| Searches for a person, signed batches and results for a court alone | None | `console/persons`, `holds`, custodian `statements` |
| A withdrawn order never commits | `wrong_order_withdrawal_result` | `console/order_decisions` |
| No payroll or target list rests on a guess | None | table `ambiguities`, `displayed`, console `targets` |
| Roles, sign-in, tokens and the audit log hold, also after a restore | `token_survived_restore`, `false_audit_gap` | `console/access`, `restore`, `clock` |
| Erased, restored, full and damaged disks recover by the documented steps | `not_ready`, `process_exit`, `failed_audit` | store `index_repair`, `transfer` |
| Lost blocks are an event that every client recognizes | None: no run loses five disks | `wallet/lost_blocks`, simulation `restart_roots`, cases |
| A failing archive causes no wrong answer and stops no settlement | All, with `--retention-s` | store `archive` |
| Sharded banks give the same answers, and survive any one machine | All, and `incomplete_shards` | store `shards`, bench `shards` |
| Keys, shares and operators can be replaced under load | `certified_beyond_epoch`, `incomplete_resharing`, `result_at_successor` | bench `committees`, `keys` |
| Rule versions and circuits change under load, and the data of every release opens | None | bench `circuits`, `operations/upgrade` |
| Wrong clocks affect progress only | All, in `clock_errors` | simulation `clocks` |
| Slow links, overload and floods delay no order, and memory stays bounded | None: links have no delay | simulation `slow_links`, worker `admission`, http `server` |
| The ceremony, set-up, readiness, systemd units and `demo` work as documented | None | `operations` |
| 25 million wallets, a billion nullifiers, 8,000 payments/s, reveals of 50,000 payments, and all latency targets | bench, by [measurement](../docs/performance.md) only | |

These promises are **unchecked**, by any rule or test that this check found:

- P5 and P6 with 25 million accounts, several cohorts or over two hosts, over many payments, or against a party that sends false notices. The observer calculates the first, and omits the others.
- 200 million wallets, five years of history, and a bank's rebuild in two hours.
- That custodians release no share early while faults run. The history check sees no custodian's messages.
- That secrets are zeroized, and that no log has a secret or a client's address.

The documents promise less than the brief wherever the [threat model](../docs/threat-model.md#exceptions-to-p5-and-p6) lists an exception or an assumption, and in the [known issues](../docs/known-issues.md).

## The edit that added the order rules

This compares `7f5c4ace` with `c48464dd`. No rule was deleted: `supply_changed` moved to `book_rules.py`, and the changes in `order_rules.py` and in the proposals and withdrawals of
`officers.py` only moved code. Three rules had become weaker, and one new exemption had no bound. Each now has a seeded violation.

| Change | What could pass | Now |
|---|---|---|
| `wrong_balance` subtracts the wallet's own `held` and `seized`, which were checked only for a current wallet that is not frozen | Any frozen wallet could lose money and show it as held | `unordered_hold` allows only amounts that the account has had |
| `insufficient_funds` became an expected code of all wallet commands, but only that of `pay` is judged | A `sync`, `request` or `restore` with that error | Only `pay` may have it |
| `unsettled_wallet` moved from both final reads to the one after `sync --scan` | A payment that stays pending, or a lifted freeze that stays visible, until a scan | It applies to all five reads |
| `invalid_targets` silently ends a hold, a lift or a seizure | A console that refuses every hold | A refused hold needs an expired row. Refused lifts and seizures are still not judged |

The last rule found two errors of the tool at once. Every urgent hold of two rows named one account twice, so a third of the urgent holds had never been entered. And a balance order for an
account whose holds had expired was repeated until the timeout. The manual stated neither condition.

## Runs of the history check

These used the release build of `c48464dd` on an Intel Xeon (Emerald Rapids, 32 vCPUs, AVX-512 IFMA). Other builds and tests kept the load average at 100 to 730, so no time below says anything about an idle machine.

```sh
./run_history_check.py run-1 --seed 45 --rate 3000 --duration-s 180 --retention-s 20 --segment-size 4194304 --shard-machine-counts 2 0 3 0
./run_history_check.py run-2 --seed 46 --rate 20 --duration-s 480 --retention-s 20 --shard-machine-counts 2 0 3 4 --fault-durations-s 0.3 1 2 4 6
```

| | Run 1 | Run 2 |
|---|---|---|
| Background payments/s | 3,000 offered. About 1,700 committed on average, and 2,400 between faults | 20 |
| Entries; committee changes | 360,159; 1 | 11,253; 6 |
| Real payments, refunds, withdrawals and deposits | 146 | 594 |
| Committed orders | 22, with no seizure and no identify order | 98, of all nine kinds that the tool has, with 4 seizures |
| Faults of banks | Two lose power for 78 s, while a third is cut off from its own processes and the rest are split | Two Byzantine banks, 9 wipes, power losses of up to all banks, kills, outages and a damaged file |
| Faults of shard machines; of relays and hosts | 0; 16 | 15; 49 |
| Seeded violations detected | 57, and 7 did not apply | 64 |

**No rule of safety was violated**: nothing was lost, spent or paid twice, forked, paid past a freeze or a floor, or wrong in a statement or the books. These rules were:

| Run | Rule | Kind | Cause |
|--:|---|---|---|
| 1 | `wallet_failure_with_quorum` | **A bug** | Four syncs, described below. The fifth report is of load: overloaded workers left a payment `pending` |
| 2 | `undelivered_payment` | Probably that bug | An old copy of a wallet lacked five payments in two syncs, after one host was erased and the committee changed. It warned of lost messages, and a restore found all five. The cause is inferred from the times |
| 1 | `not_ready` | Load | Workers refused payments as overloaded until the load ended |
| 2 | `console_failure_with_quorum` | Load | Two erased validators needed 50 s to execute 8,353 blocks, and the rule allows their consoles 20 s |
| 1 | `incomplete_work`, `unexpected_console_error` | The tool | The two errors above |
| 2 | `unexpected_shop_error` | The tool | An old copy of the shop accepted a refund, which then rightly failed as too large. The rule now accepts its repeated refusal |

Neither run drew a full disk, a restored disk, a wrong clock, a successor or a restart of all banks. At 3,000 payments/s the machine was too slow for more than three episodes, so **the check at that rate is weak evidence**.

A last run of 50 s (seed 48) showed one more error of the tool: it took a batch that a new hold had rightly stopped for a failure. `false_insufficient_funds` now judges that case, and the record passes.

### A sync could fail without end after a change of the committee

One wallet's five syncs in a row failed with "no mailbox host answers", while both hosts served other wallets. It had four unread receipts of the previous committee. The wallet verifies each by private reads at the banks, and it did so one after
another inside the 20 s that a host has for its page. A failed sync saved nothing. A page has up to 64 messages, so a slow link could do the same without any overload. The shorter timeout after the other host's answer could likewise drop a page.

Those reads now follow the hosts' answers, run concurrently, and are made once for both hosts. A job of the core would also have saved each result, but the core repeats a job whose output is absent, and replaced keys can
sign a receipt for an entry without one. `receives_receipts_of_an_earlier_committee_through_slow_banks` is the test.

### A successor waits for a balance that it cannot get

A third run at 20 payments/s had `--seed 47 --duration-s 330 --episodes destructive destructive clock_errors lose_disks successor majority majority`, and drew wrong clocks, restored disks, partitions and four successors.
**It was stopped before its final reads, so its record is unchecked.** Two approvals of seizures at a successor each waited for minutes, and were repeated without success. Their balances had been disclosed before the succession. By the code, custodians refuse a
successor the shares of such an order, but its console keeps the balance as pending. It now reports that balance as outdated, so the approval fails at once and asks for a balance order.
`asks_a_successor_for_a_new_balance_order_before_a_seizure` is the test.

## The observer

`observe.py RELEASE_DIRECTORY --rate-scale 0.5` ran all 24 trials with the default settings, on the same build and machine. The ledger had 1,476 payments/s for 705 s, at a load average of 317, which hides timing leaks.
No command failed, and all ten seeded leaks were found. The decoder's branch for `Paths` read 294 tables, and the tenth seeded leak now passes through it.

Scored for 3,000 payments/s, **none of the 39 questions has a significant leak**. These have a set of under 10,000:

| Party | Command | Rule | Hits | Set size | p |
|---|---|---|--:|--:|--:|
| Two banks | `pay` after a killed `pay` | Anchor and a read of notes, within 1 s | 12 of 19 | 4,750 | 0.003 |
| Two banks | `sync`, then `pay` | Anchor after a lookup, within 2 s | 14 of 19 | 8,143 | 0.2 |
| A host | A second `pay` | Tiles, which the threat model lists with 8,192 | 11 of 17 | 8,227 | 0.2 |
| A host | `sync`, then `pay` | Notice after a snapshot, within 2 s | 14 of 23 | 9,857 | 0.6 |

The delay is 4.5 s at any rate above 730 payments/s, so the timing sets of this run itself were half as large, and the first two rows were then significant. Scoring at the measured rate was tried, and reverted because P5 names 3,000.
Neither P5 nor P6 has been measured at that rate or on an idle machine.

### A read of paths follows the anchor

The first row is not chance. All 48 payments after a killed `pay` or a restore read `Paths` at the banks, and none of the other 96 did. The wallet takes its anchor first, so its delay precedes that read and does not hide it. By the code,
the request also has the anchor's `note_count`, which leaves only the payments of that anchor. No rule of the observer uses that. A bank thus learns that one of those payments follows an operation in a window of at least
10,240, but no account.

The network layer now notes the time of each read of paths or of the freeze list at the banks, and the core gets it before its next step. Every open attempt then discards its next witness, and starts its delay again from that read.
A flag in the witness would have been simpler, but it misses a witness that is fetched again for a slow proving key, one that fails after its read, and other subaccounts that share the anchor. Contexts and parameters from the
banks do not count: they are equal for all wallets, and a new anchor needs another context. An attempt waits only once, so a second witness that also needs the banks keeps the leak. That takes an outage of the hosts, or
a leaf whose 64 neighbors were incomplete at the first anchor. `takes_a_new_anchor_after_a_read_of_paths` and `delays_a_payment_once_if_its_witnesses_need_the_banks` are the tests. The observer has not been run again.

## Review of the check's own changes

Another model read the fix for old receipts, and the three rules that the runs above had relaxed.

**The fix for old receipts could stop a shop's mail for good.** After both polls have failed, the listener reads the mailboxes itself every 2 s, and its polls did not run meanwhile. A poll that was looking up a receipt kept the lock of the output
queue, for which that read waited. The host's timeout had ended this wait until the fix moved the lookups out of it. Lookups that fail during a change of the committee, and then take over 2 s, were enough. Each poll now runs as a task, and
`reads_mail_while_a_suspended_poll_looks_up_a_receipt` is the test.

The rest is sound: a cursor advances only with all lookups of its page, and concurrent lookups share their reads of outputs. Two costs remain, and neither was measured. A full page starts 64 searches at once, each with a context of its own from the banks,
and a listener does so for both hosts. And one failed read discards all results of the page, which is then read again.

| Rule | Judgement | Change |
|---|---|---|
| A refund that is refused after it was accepted | Too weak. Any shop could do so, and a refund that was entered only after the refusal could justify it | It needs an earlier replacement by an old copy, and counts only earlier refunds |
| A refused balance order | Sound: the account must have had no active hold within 2 s of the command | None |
| A batch that a hold has stopped | Sound if a row is unpaid. Under a hold above the balance, it also accepted `partly_paid` for a batch with all rows paid | One row must be unpaid |

The record of run 2 still passes these rules. That of the last run had been deleted. The first refusal of a refund as too large is still not judged, as before these changes.

## The check after the last fixes

This is the release build of `f2bdd40b` on the same Xeon, beside simulation seeds at idle priority.

```sh
./run_history_check.py run --seed 45 --rate 3000 --duration-s 180 --retention-s 20 --segment-size 4194304 --shard-machine-counts 2 0 3 0 --fault-durations-s 0.3 1 2 4 6 \
    --episodes minority minority destructive destructive majority split kill_all byzantine kill_workers lose_disks interrupt_change power_loss power_loss archive_outage corruption clock_errors
```

The first attempt was stopped unchecked, for an error of the tool. Its last episode restored a console, which ends all tokens, and the final probe ran before the tool had given the officers new ones. It now does that first.

The second attempt had the same seed and options. **None of the 112 rules was violated**, and all 64 seeded violations were detected.

| | |
|---|---|
| Ledger | 540,114 entries in 6,032 blocks, and two changes of the committee |
| Real clients | 145 requests, 19 payments to addresses, 40 withdrawals, 17 refunds and 157 deposits |
| Committed orders | 10 holds, 7 lifts, 2 seizures, 4 balance orders, 10 statements, 10 freezes, 10 unfreezes, 18 reveals and 2 identifications |
| Banks' faults | Kills, pauses, three power losses, partitions, wrong clocks, slow disks, a full disk, a corrupt file, failing archives and a restored console |
| Other faults | 20 of shard machines, 10 changes of their lists, and 21 of relays and hosts, among them erased data and corrupt responses |

That seed drew no Byzantine bank, no erased bank and no restart of all banks. The first two were checked only at 20 payments/s and before the last fixes, and the third by no run of this tool. The observer and the upgrade check were not repeated.
