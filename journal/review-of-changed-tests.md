# The review of changed tests

**A model's review, not an audit.** A model that wrote none of the changes read every removed or changed line of tests and
checkers from release 0.2.0 (`a4e529d`) to `90c1b31`, also those of tests that were added in between. The product passes every
restored check.

## Weakened, and restored

| Test | Weakened by | Now |
|---|---|---|
| A wallet's byte budgets | `7bc87a7` deduplicated requests by body, so all GET requests counted as one | Each path counts |
| Archived history | `1ffea51` let one of two wiped banks keep its store | Both start empty first |
| A read whose frames outlast the timeout | `3846fa2` cut the row to a third while it fixed the bug | The whole row |
| Evidence by a replaced key | `57ba4f7` moved it to rule version 3 | Versions 2 and 3 |
| Shifted rows | `aa637ab` dropped two inputs | Both are back |
| The history check's exemption of Byzantine banks | Their violations could fill the benchmark's ten pieces of evidence | The report has evidence against each bank |

That exemption still lasts for the whole run, also while the bank is honest.

## Justified by a change of behavior

| Change | Cause |
|---|---|
| Two latency limits rose by 15 ms, and a power loss repeats until no store has the block | Only final blocks are signed, which costs one delay |
| Byte budgets rose from 200 to 520 kB and from 40 to 60 kB. A sync may use more than three connections | Covers, and a session per note |
| 1,000 rows take 1,000 rounds, not 48 | Batches are paid one at a time |
| Recent tiles are not expected in the archive | They stay local. A larger ledger tests archived ones |
| The observer has another rate of false matches | See the [privacy check](privacy-check.md#the-baseline-of-the-pattern-rule) |
| Some error codes, and the rejection of a withheld reduction | More exact answers, and rule version 3 |

The other changes are as strict or stricter. `ef91cc2` moved a seeded violation to where it violates its rule, and changed no rule.
The checker detects all 26 seeded violations in two records.

A second model, which wrote none of them, checked three later commits. `0863235` changes only the keys in existing tests, and replaces one with a stricter test: five copies, each with its exact rejection.
`removes_temporary_copies_of_the_replaced_key_only` (`e440390`) fails if the removal never runs, and if it always does.
`signs_no_lift_while_an_order_with_five_approvals_is_not_downloaded` (`6054774`) fails without its guard.

A third model checked the wallet and the table reader from `6215f71` to `0d3b088`. The refusals that `de04f55` dropped are of rectangular files, which are read as they are. Its other dropped inputs are back, and two ragged files with a number after the amount now expect a refusal.
New tests restore two lost checks: that the `sync` command reports an expiry that it finds (`6215f71`), and that an old copy renumbers a row (`3084e95`).
The test of `3084e95` and three of the four of `de04f55` fail on the preceding code. `reads_a_ragged_file_whose_amount_cannot_be_shifted` passes there, since it holds behavior that did not change.

A fourth model checked every other removed or changed line of tests from `90c1b31` to `dc7b2e7`, by reading, and found none weaker.

| Commit | Change | Finding |
|---|---|---|
| `f341d6a` | Replaces a test that asserted a stall | The new one stalls through a stopped worker, and checks the same way out. The other restarts no longer exempt five banks from the monitor |
| `7d6a176` | Expects that a payout note of 0.2.0 commits | The refusal [was a bug](bugs/fixed/refused-release-console-pays-after-standby.md). The deposit's refusal is still checked |
| `45573fd` | Removes a known issue's test | Its repeated request is now in the test of two checkers, under two rule versions and with the expected message |
| `027a926`, `9d5dbe1` | Add tests, and parameters to helpers | Existing tests pass the former values |
| `dc7b2e7` | `pause_bank` waits until the processes have stopped | The fault is stricter, and no assertion changed |

Other models checked later commits that they had not written. `a122070`, `24aceec`, `ff83aeb`, `e3e7c4b` and `e955fc7` are as strict, and `194c476` is stricter.
`771b854` is broader, but drops a second consecutive refusal that covered the rate-limited log branch. `4da6957` reversed the expectation for two valid one-row files, which was not justified.
`9445372` restores that refusal. `f642814` restores one of those files, and keeps the other as a test that is expected to fail.
By reading, `bc68357` keeps every assertion of `sells_and_reports_transfers_while_frozen`, and only adds a wait for the next ledger second. That excludes equal expiries, which made the test fail at times.
They are [an open bug](bugs/fixed/equal-expiries-share-a-fingerprint.md) with its own test, which derives the second request from the first and restores no backup.

Another model found the change to the test of lost blocks as strict as before. It found `f642814` less strict: two valid files are no longer expected refusals, and no test required the refusal of a shifted
semicolon file. That hid [a bug](bugs/fixed/payroll-semicolon-shift-pays-gross.md), whose file is now in the test.

## The wallet's cluster tests on account states

The model that ported these tests lists its changes here. No other model has checked them yet.

| Test | Change | Reason |
|---|---|---|
| `reads_each_note_in_a_session_of_its_own`, `gives_each_merge_its_own_context`, `restarts_a_session_when_the_ledger_has_become_busy` | Deleted | Mailboxes deliver notes, nothing merges, and a bank sees only a relay's connections. The tests of `privacy.rs` and `scale.rs` check that a payment reads nothing at the banks |
| `closes_each_session_after_its_last_request`, `isolates_requests_through_socks5_proxy` | Run on a ledger without relays. The first has no monitor | Only there has a wallet connections to banks |
| `bounds_the_reads_of_a_cohort_whatever_one_account_receives` | Checks the first read instead of its connection | The same |
| `separates_a_first_payment_from_its_sync_and_download` | Checks only the anchor | The same |
| The three recoveries of `lost_blocks.rs` | False claims are still ignored. The two frozen cases are in `freezes.rs`, without a recovery | A wallet recovers only from a certified restart, which the core's model and `tests/cases` have |
| `releases_notes_after_expiry` | Its kills at each request moved to `deliveries.rs` | They now include the requests to hosts |
| `writes_the_receipt_that_a_delayed_payment_needs` | Checks that the payee gets the payment | It needs no file |
| `finds_what_a_newer_copy_did_in_a_plain_sync` | No repeated tag | Requests have no counter |
| `pays_no_row_twice_beside_a_delayed_payment` | A lost copy's payment may commit late, but no row is paid twice | Subaccounts are independent |
| `refuses_a_changed_paid_row_that_followed_an_unpaid_one` | `id_conflict` in both runs, with the exact balance | The pending row ends before the batch starts |
| `frees_the_alias_of_an_expired_payment` | The attempt is withheld instead of rejected | A rejected payment ends, and the next one waits without an attempt that could expire |
| `reads_no_output_with_a_copied_tag` | Only the payments of requests | States have no tag that a wallet looks for |
| `spends_fragmented_balance` | Pays with a shop's options, and checks no progress reports | **Weaker.** A person's wallet absorbs its 1,000 notes one after another |
| The restore in `sends_the_same_requests_for_every_account`, the second page of an interrupted restore, and the withdrawal after a freeze that the wallet has not seen | Expected to fail | **Regressions**, which the known issues list |
| The payment of `operations/relays.rs` | A wallet commits it through the failing relays, and the test submits it again | A wallet no longer returns an unsubmitted payment |

The tests of row ids are those of `old_copies.rs`, and all remain. `pays_withdraws_and_proves_a_payment` changes each byte of an account operation's receipt file.

## Scenarios and tools on account states

A model that had not written the new wallet ported `tests/cases`, the history check and the observer. No case was deleted.

| Test | Change | Reason |
|---|---|---|
| `wallet_keeps_state_of_lost_blocks` | The payer's repeated batch must pay its lost row again, once, where it had to fail with `lost_blocks` | A command now removes lost entries by itself. The exact balances and lost entries of all four wallets are still checked |
| `console_keeps_state_of_lost_blocks` | Another wallet makes the new withdrawal | The first one replaces its 24 lost states, which uses up the sequence numbers that the case needs |
| `reads_hold_unbudgeted_tables` | Waits for five notes, and deposits to an account id | The opening adds two leaves, and a console that knows the address delivers a receipt |
| `export_overwrites_wallet`, `wallet_old_copy_repeat_after_a_month_pays_nothing` | Also cover `records.sqlite` | `wallet.bin` now has only the seed, so putting it back tested nothing |
| `three_decimal_amount_is_refused` | Removes the planned ceremonies from its genesis | A test network has none |
| The cases of lost blocks, `tag_wait_misses_payment_in_archive_outage` | Start relays and hosts | Without them the wallet used only its fallback to the banks |
| `missing_history_row` of the history check | `undelivered_payment` judges received payments, and now also those to a bare address. The final sync scans | A payee learns of a payment from its hosts, and no longer by the ledger's time |
| The history check's `--rule-version` | Removed | The wallet cannot pay under version 3. The benchmark's `reconfiguration` workload activates version 4 under load |
| The observer's rules for patterns of windows, and its questions on merges, `receive` and the shop | Removed | A sync reads no window and nothing merges. The shop polls its hosts directly, which the observer does not record |

## Scripts that were wrong

- **[The identity secret](bugs/fixed/identity-secret-survives-result-key.md).** The script gives the thief the new result key, with which an
  operator must be able to recover those records. Its two replacements pass, and both fail if a restored database keeps its secret.
- **Padding shares.** `request` now syncs, so the script's sync had nothing to read. With the reads of `request` dropped, syncs with 33,
  41 and 64 requests omit 2, 1 and 0 tables' shares in 0.2.0, and none now.
