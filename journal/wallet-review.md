# Review of the wallet, shop, payroll and HTTP fixes of 0.4.0

A model that wrote none of `c591674c`, `ecd8391e`, `2fd7c8c9`, `d91ca27d` and `24d5b0b9` read them, and used development builds as a
payer, a shop and an employer would (AMD EPYC, Zen 5, shared with other builds). This is no audit.

## Found and fixed

| What happened | Fix | Test |
|---|---|---|
| `payee,amount,deductions` and `payee,amount,rate` were paid without a confirmation, although such a column can be meant to change the amount | `deductions` and `tax` are descriptive only beside `gross`, and `rate` only beside `hours` | `pays_an_ambiguous_file_with_its_total` |
| A gross amount of `USD 12.00`, the heading `Gross ($)` and the heading `All in USD` over an empty column paid euros | The header and the columns with money are searched for other currencies. Names are not, since `BOB` and `RON` are currencies | The same |
| A wrong total printed the sum with which the file would be paid | For an ambiguous file the error says only "less" or "more" | `pays_no_shifted_amount_with_or_without_the_intended_total` |
| `payee,first name,last name,amount` needed a total | A column of names cannot push a number into the amount's column | `pays_a_clean_file_without_a_total` |
| A withdrawal to `TESTUS33/`, U+202E and `12345`, which is displayed as `54321`, committed | That character is refused, as it is in other pasted text | `names_the_cause_of_each_refusal` |
| An old copy of a shop made one sale of its own, passed the comparison of counts, and overwrote the backup with the only record of another sale | Every request and transfer of the backup must be in the shop | `knows_every_sale_after_the_loss_of_its_directory` |
| A server whose backup directory was a running shop replaced that shop's files, and the running shop exited | The backup holds the directory's wallet lock | The same |
| A request that announced 128 KiB and sent nothing could hold a worker's handler for 143 s instead of 15 s | Only bytes that have arrived extend the timeout | `gives_no_time_for_a_body_that_is_only_announced` |
| The history check would have counted `linkable_withdrawal` as an unexpected error (found by reading) | It gives `--allow-linking` | None; the check was linted, and not run |

Each further second of a handler now costs its client 1 KiB, whereas a new request costs some bytes every 15 s, so the extension makes no flood cheaper.
In return, the first HTTP/2 frame of 16 KiB must arrive within the plain 15 s, which needs 1.07 KiB/s instead of 1 KiB/s.

## Examined without a finding

- **JPY and KWD.** Payrolls in CSV and XLSX, a sale, refunds, a withdrawal, its payout, deposits, and the console's customer and payout pages had the right amounts.
- **An upgrade from 0.3.0.** Its paid and open requests, its shop's sale and refund, and an interrupted payment were each paid once. A wallet, its old copy and a restore gave every payment the same tag, also for two requests with one secret.
- **Reports.** A deposit that `withdraw` had found was listed once. A payment to oneself was not listed by its own wallet, and once by an old copy.
- **The lost transfer of a frozen shop** stays pending and is paid once. `frozen_shop_keeps_lost_transfer_pending` is its new test.
- **The older freeze root** (read only). A later freeze makes the banks reject the proof, so it costs an attempt and no money.
- **The missing ping** (read only). A vanished client's connection is idle, so it is the first that the connection limit closes, and a hostile client could always answer pings.
  At a relay it still counts toward the 256 connections of its address until it ends.
- **A task for each request** (read only). Only the console has that layer, which aborts the task when the request is dropped. A worker's handlers still run in their connection's task.

## Remaining costs

- Of 88 files from the deleted payroll tests of 0.3.0, with known headings substituted, the 39 that 0.3.0 refused all need a total. So do 42 of the 49 that it paid, three of which were shifted.
  These files were written to resemble shifts, but they include every CSV file with the columns `payee,name,gross,amount`.
- After `possible_duplicate`, an equal command without `--id` fails forever. Forgetting the payment at the first refusal would let a retry loop pay twice.
- A shop's API has no `--allow-linking`. Its withdrawal fails, and the same `PUT` starts it again after the delay.
- A backup directory was compared with the shop only at the server's start. That has since been [fixed](bugs/fixed/shop-backup-overwrites-late-mount.md).

## Changed tests

| Test | Verdict |
|---|---|
| The payroll's shift heuristics, and `refuses_number_split_by_unquoted_comma` | As strict: see the 88 files above. Three omitted spellings of a divided amount are back |
| The lists' shift heuristics | Each kind of shifted row is invalid or needs the maker's confirmation in `ambiguities.rs` |
| Invisible characters in `finds_list_with_or_without_header` | Moved to `reads_pasted_accounts` |
| `known_issue_tells_equal_requests_apart_without_a_fingerprint` | Its subject remains only for two stored requests without a nonce, paid by 0.2.0 or earlier. `frozen_shop_separates_requests_with_equal_terms` covers new requests |
| The other four `known_issue_` tests of the wallet and the shop, and comparisons of tags | Passing tests now. They compare lookup tags, which the nonce cannot make differ |
| `merges_the_notes_of_an_expired_attempt_before_paying_with_them` | It pays an address instead of withdrawing, with the same check of nullifiers |
| `wallet_repeat_after_a_month_pays_nothing` | It expects the refusal, and then a payment with `--id`. Neither version allows success without a payment |
| The observer's copied tag | No wallet can be made to send an unchanged tag any more. `reads_no_output_with_a_copied_tag` forges such payments, and allows no read of them |
| `known_issue_merges_as_fast_as_it_sells` | It raced the merges. `known_issue_merges_several_sales_with_one_proof` counts them instead: 80 for 64 sales, and at least 49 at any speed |
| `accepts_an_upload_that_outlasts_the_request_timeout` | It now sends its first bytes with the headers, because silence earns no time |

## Scenarios of earlier reviews

These ran on a build of `24d5b0b9`. The payroll scenarios, `three_decimal_amount_is_refused`, `shop_backup_over_crashed_directory`, `idle_connections_stop_worker_at_file_limit`
and `wallet_sync_fails_on_slow_upload` passed again after the fixes above.

| Scenario | Exit status | Note |
|---|---|---|
| `bare_address_after_traffic` | 0 |  |
| `converted_wallet_copy_pays_id_again` | Not run | It needs the program of 0.1.0. `recognizes_a_restored_payment_of_version_0_1_0` and `opens_all_data_of_the_release` are the closest tests |
| `deposits_to_one_account_block_every_sync` | 0 |  |
| `equal_tag_waits_block_wallet_api` | 0 |  |
| `export_fails_without_directory_fsync` | 0 |  |
| `export_overwrites_wallet` | 0 |  |
| `frozen_wallet_submits_identifiable_payment` | 0 |  |
| `genesis_ignores_decimals_of_currency` | 0 |  |
| `idle_connections_stop_worker_at_file_limit` | 0 |  |
| `old_copy_repeats_id` | 0 |  |
| `payment_delay_skipped_after_quiet_period` | 0 |  |
| `payment_lookup_shares_connection_with_cohort` | 0 |  |
| `payroll_accepts_heading_of_other_currency` | 0 |  |
| `payroll_formula_amount` | 0 |  |
| `payroll_hidden_rows` | 0 |  |
| `payroll_pays_integer_part_before_omitted_name` | 0 |  |
| `payroll_pays_stale_formula_result` | 0 |  |
| `payroll_reissued_request` | 0 |  |
| `payroll_truncates_unquoted_currency_amount` | 0 |  |
| `pending_bare_address_payment_is_not_found` | 0 |  |
| `refused_frozen_payment_commits_after_unfreeze` | 0 |  |
| `request_wait_misses_payment_after_underpayments` | 0 |  |
| `restored_batch_repeats_delayed_row` | 0 |  |
| `run_of_lifts_fails_every_payment` | 0 |  |
| `seed_pasted_on_several_lines` | 0 |  |
| `shop_backup_over_crashed_directory` | 0 |  |
| `shop_committed_transfers_stay_pending` | 0 |  |
| `shop_failed_put_is_paid` | 0 |  |
| `shop_feed_skips_payment_after_old_copy` | 0 |  |
| `shop_frozen_old_copy_reuses_tag` | 0 |  |
| `shop_frozen_restarts_exhaust_requests` | 0 |  |
| `shop_old_copy_marks_unpaid_request_paid` | 0 |  |
| `shop_old_copy_refunds_exceed_sale` | 0 |  |
| `shop_old_copy_reports_paid_refund_failed` | 0 |  |
| `shop_refund_paid_without_payment` | 0 |  |
| `shop_started_in_stall_issues_expired_requests` | 0 |  |
| `shop_withdrawal_ignores_beneficiary_change` | 0 |  |
| `sync_connection_closes_at_payment` | 0 |  |
| `terminal_qr_code_inverted_on_light_background` | 0 |  |
| `three_decimal_amount_is_refused` | 0 |  |
| `wallet_added_address_row_conflicts` | 0 |  |
| `wallet_batch_expiry_hides_paid_rows` | 0 |  |
| `wallet_closed_output_pays_twice` | 0 |  |
| `wallet_frozen_restore_cannot_request` | 0 |  |
| `wallet_full_sync_misses_paid_request` | 0 |  |
| `wallet_id_of_paid_request_pays_again` | 0 |  |
| `wallet_old_copy_repeats_payroll_row` | 0 |  |
| `wallet_old_copy_reports_spent_balance_as_current` | 0 |  |
| `wallet_payroll_pays_other_than_displayed` | 0 |  |
| `wallet_payroll_pays_struck_row` | 0 |  |
| `wallet_receive_claims_restorable` | 0 |  |
| `wallet_repeat_after_a_month_pays_nothing` | 0 | It accepts the refusal `possible_duplicate`. The case of the same name in `tests/cases` requires it |
| `wallet_request_wait_misses_payment` | 0 |  |
| `wallet_sync_fails_on_slow_connection` | 0 |  |
| `wallet_sync_fails_on_slow_upload` | 0 |  |
| `wallet_wrong_clock_hangs_payment` | 0 |  |
| `release_payroll_row_paid_again_after_upgrade` | Not run | It needs the program of 0.1.0. `opens_all_data_of_the_release` requires the refusal of that row |
| `request_wait_misses_release_payment` | Not run | It no longer applies, because a payer on 0.1.0 refuses a request with a nonce. `finds_the_payments_of_version_0_1_0` covers the stored payments |
