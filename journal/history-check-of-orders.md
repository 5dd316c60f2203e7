# The history check of holds, statements and books

`tools/history-check` compared freezes and reveals with what clients had paid, but no hold, seizure, statement or position. A model that had not written the product added those
from the user documents. It read the product's source for the names of JSON fields, and to find the causes below. It also reviewed an earlier edit of the tool.

## Decisions

**The model uses only the clients' record.** `hold_model.py` adds up each account's payments by sequence number, and applies the committed rows in the ledger's order. It computes each row's
outcome itself, and compares the consoles' with it. The only amount that it takes from a console is that of a seizure of `all`, which it then bounds.

**Debtors pay at their floor.** The existing wallets paid up to 9.99 from 10,000.00, so no hold would ever have restricted them. A debtor pays its available amount, one cent more, or a part. An officer
also captures a proved payment of everything, and submits it around the hold's cutoff. That is the only payment which the ledger must refuse itself, because an honest wallet refuses the others first.

**Wallets are emptied, because nobody sees an absorption.** A statement must have every absorbed payment, but no command lists those. Decrypting account states would have needed the product's cryptography.
The debtors and the court instead withdraw everything at the end, so their statements must be complete. For other wallets, an omitted payment would raise the opening balance or the earlier funds above what the account had.
The withdrawals also show that the court can spend exactly what was seized.

**Statements use the API.** The command takes whole days, and a run lasts minutes. Periods in milliseconds put payments on both sides of each boundary.

**Shard machines have their own disks.** They were directories on their bank's disk, so one could not lose power alone, and only the first was ever erased. An episode now waits until all shards are complete, and
then fails any machine. It no longer counts as a fault of the banks, which had excused every failed request during it. `unused_shards` fails a run in which no key reached the machines.

## The earlier edit

| Change | Judgement | Now |
|---|---|---|
| The final read became `sync --scan` | Weaker. It hid lost imports, and payments that a restore dropped | Four reads, each with its own rule |
| Received payments left `missing_history_row` | Weaker. Their new rule allowed 30 s and more, although a sync must find each announced payment before it | No delay is allowed. This found the third bug |
| `unrecorded` became `unscanned_count` | The old field is gone. It showed money that a restore would lose, and the new one is 0 after any scan | `payment_lost_by_restore` |
| Tags are compared on 12 bytes | Stricter, since equal tags have equal prefixes | Kept |
| No activation of rule versions | A real loss, but the wallet cannot pay before version 4, and no later one exists | Only `workloads/reconfiguration.toml` covers it, with simulated payers |
| Relays and hosts never lie | A gap, not a removal: neither existed before | They return to earlier data, and corrupt responses. They still forge nothing |
| The observer's `rare_scenario.py` is deleted | Most trials moved to `scenario.py`. Six did not | Four are back: the late sync, the payee's restore, and the reads after a freeze and after a kill. `receive`, and payments that the banks make themselves, remain limits |
| `workloads/wallets.toml` lost four keys | They configured simulated reads, which the shipped wallet replaced. Its syncs no longer span eight hours | Kept |

## Runs

These ran at `08840828`, built at optimization level 1, on an AMD EPYC (Zen 5) that other builds loaded heavily. Each had 20 background payments/s, and banks with 0, 2, 3 and 4 shard machines.

| Seed | Load | Payments, deposits and withdrawals | Orders of holds, lifts, seizures and statements | Faults of banks, shard machines and services | Violations |
|--:|--:|--:|--:|--:|---|
| 1 | 110 s | 198 | 5, 5, 3, 7 | 1, 20, 11 | None |
| 2 | 240 s | 260 | 5, 6, 3, 7 | 18, 10, 23 | `process_exit`, `undelivered_payment` |
| 5 | 220 s | 222 | 7, 5, 1, 8 | 8, 10, 21 | `console_failure_with_quorum`, an error of the tool |

No rule of holds, statements or books was violated, and all 60 seeded violations were detected in each record. So few seizures are weak evidence, and none of these runs was near 3,000 payments/s.

The tool's error was to record a kill of all banks only after its last process had ended. The first check of seed 1 also showed three errors in the new rules: they expected later entries in two earlier reads, and
did not know the deposits of `septet-bench`.

## Bugs found

1. **A validator exits once after its data was restored from a copy**, with `blob already open` and the wrong advice that the disk is full. `check_log_identity` writes a frame to the consensus log. If the segment is half full, that starts the
   preallocation of the next one, which still has that file open when the validator opens the log again. This cause is read from the code.
2. **One erased host and one silent host make a wallet report lost messages until it scans the ledger.** `read_mailboxes` records a gap if all hosts that answered have one, and the other host's later answer does not clear it.
   In seed 2, seven of twelve wallets ended so, although one host never lost data. To reproduce it, erase one host, pause the other, and run `sync --max-scan-count 0` before and after it continues. No rule reports this, because the documents do not exclude it.
3. **A sync lacked two payments that a healthy host had.** The wallet was an old copy, the other host was erased, and one relay corrupted responses. It showed the warning of the second bug, and its next sync had both payments.
   The wallet probably stopped waiting for the healthy host after the empty one had answered. In 27 syncs with only these faults, it did not recur.
