# Review of the console's changes since 0.3.0

A model that had written none of these changes read them, and tried to break them with tests and scripts. This is a model review, not an audit.
It does not cover the console's recognition of lost blocks.

## Bugs found and fixed

Each test failed before its fix.

| Bug | Rule that ends it | Test |
|---|---|---|
| A console stored an approval and stopped. Its standby confirmed a rejection of the same request. When the first console started again, it ignored that rejection, and credited the deposit and the return | A rejection on the ledger overrules an approval whose transfer the ledger does not have before it. A payout becomes uncertain, and its page names the rejection | `executes_no_stored_approval_after_the_rejection_of_a_standby` |
| "released" in a `Note` column, an amount in a title, and a note below the list needed no confirmation. A title such as "Released accounts" counted as the header | All text that the reader does not use is an ambiguity, except a neutral header and the descriptive columns | `ambiguities.rs` of `septet-table` |
| Only the maker saw the ambiguities | They are part of the proposal, which the order's id covers | `freezes_a_list_with_amounts_only_after_a_confirmation`, and its browser test |
| A rejection of an order was confirmed despite a silent console, if the order arrived over a day after the standby's last anchor | The period starts a day before the time of service, before which no honest bank enters the order | `confirms_no_rejection_while_a_silent_console_may_have_the_approval_of_a_standby` |
| A search read the word after the start of an address as part of the address, and missed an id in groups beside a label | A word ends the start of an address, and groups of digits are joined before anything else | `finds_an_account_whose_identifier_has_other_words_beside_it` |

### Titles, totals and notes

Requiring a confirmation only for text with a digit was rejected: "Accounts to release" has none, and almost every real title has a case
number. Four word lists and the test for prose are deleted. A row below the last target is now ambiguous, whether it is a total or a name without an
account, and every reviewer sees its text. The price is one confirmation for every list with a title.

A stored proposal of 0.3.0 must keep its hash and its signature, so no migration can add a field to it. A proposal without ambiguities
therefore has the same bytes as before, and one with ambiguities has a marker where the count of excluded rows was.

### Rejections

Anchoring every approval before its transfer would let the ledger decide all races. It was rejected, because a request would be approved
before its checks have run, and an approval could no longer be stored while the workers are down.

## What held

- **Paid and returned.** A new test races a return against a standby's settlement, and exactly one succeeds. The ledger accepts a return's id once
  per bank, also from a successor, and the claim opens a commitment that fixes the account.
- **The renumbering of `payouts`** leaves no gap, and the table has no `AUTOINCREMENT` counter that would make one later (by reading).
- **Old deposits.** The conversion discards only a pending deposit that repeats a committed or an older one, and each submission is compared with the ledger again (by reading).
- **A deposit id of rule version 1** can be signed again only by the bank's own approval key, which can sign any deposit anyway. The argument that closed this issue is sound.
- **The gate.** Before it reconciles, a console revokes only orders that its database has as withdrawn or failed. Both states are final, and the ledger refuses to revoke a committed order (by reading).
- **A draft that 0.3.0 discarded** is withdrawn and revoked after the restore of an older backup under this version. A script with the released program showed that. No test in the repository does.
- **Times, kept forms and cookies** showed no fault by reading, and the script for the cookie passes.
- **The cost of a date search.** 100,000 audit entries in memory took 450 to 540 ms of processor time with the printed time, and 375 to 477 ms without (six runs each;
  AMD EPYC, Zen 5, shared with other builds). The cost is linear, and most of it is older than the change.
- **Request numbers** have 13 digits after any restart. No document promised consecutive numbers, and JSON readers hold them exactly. Seconds would be shorter, but would repeat
  after a bulk entry. The changelog and the API guide now say so.
- **The tools** whose edits had never run pass: the Python verifier's 56 tests, the decoders of `septet-fuzz`, and a history check of 60 s without background load (12 withdrawals, 0 of 68 rules violated).

## Limits

The first two have since been [fixed](transfer-decisions.md), and [the third](bugs/open/remark-in-the-form-of-a-name.md) and [the fourth](bugs/open/successor-accepts-used-reference.md) narrowed.

- An approved transfer that is already on its way to the ledger can commit after a confirmed rejection at another console.
- A standby whose settlement failed after its note had committed can repeat it without a new note. A return that was requested in between is then
  stopped only by its checker, whom the request tells to look in the bank's accounts. This follows from the code, and was not reproduced.
- A descriptive column such as `Name`, or a comment that a workbook attaches to a cell, can still limit an order unnoticed.
- A deposit of 0.1.0 whose record is lost was credited again if both its letter case and its amount differed. The two deleted guesses are
  [back](bugs/fixed/lost-deposit-in-another-letter-case.md). As in 0.3.0, they do not find an original in mixed case or with other punctuation.

## Tests that were replaced, loosened or deleted

| Test | Verdict |
|---|---|
| `reports_a_payout_and_a_deposit_of_two_simultaneous_consoles_once` | It had become weaker, because it could pass with two refusals. It now repeats the race until no anchor interferes, and then requires exactly one payer |
| The variants under rule versions 1 and 2, `derives_the_deposit_ids_of_release_0_2_0`, and three expected failures under those versions | Their subject is gone, since no console serves under them. `refuses_console_work_and_resolutions_until_rule_version_3` checks that |
| `revokes_only_a_draft_that_a_standby_may_have_published`, `approves_no_restored_draft_before_an_anchor_covers_the_restore` | Their subject is gone. `discard_draft` asserts the revocation of every draft |
| `withdraws_a_discarded_draft_that_a_copy_has_as_published` | It waits for the status, but asserts earlier than before that the ledger has the revocation |
| `takes_over_deposits_and_payouts_of_former_operator` | A checker can now settle such a payout, by design. A maker alone is still refused |
| Changed error codes, beneficiaries, the search for `?`, the kept form, and the other ports to rule version 3 | As strict or stricter |
| The tests of shifted cells | Their rows are now invalid or ambiguous, and `ambiguities.rs` asserts which |
| `tells_first_and_last_rows_from_titles`, `tells_a_total_or_a_note_from_a_name_without_an_item` (this review) | Replaced with the same inputs. Rows outside the list are now ambiguous instead of invalid or skipped, and the tests assert both lists |

## Regression scripts of earlier reviews

Of 55 scripts for the console, orders, deposits and payouts, 47 exit 0 unchanged. The six scripts for target lists and the one for the quota of
documents ran after the fixes above, and the others before them.

| Script | Why it does not exit 0 | What carries its promise |
|---|---|---|
| `audit_log_omits_payout_view_and_refusal` | The wallet refuses its invalid IBAN | It passes with a valid IBAN and the request's real number. `completes_each_interrupted_payout_once` |
| `console_copy_over_crashed_log_pays_twice` | The same | It passes likewise. `reconciles_each_kind_of_restore_before_serving` |
| `payout_approved_again_after_failover` | The same | It passes likewise. `repeats_nothing_that_standby_console_did` |
| `restored_request_of_credited_deposit` | It assumes request number 1 after a restart | It passes with the real number. `removes_restored_request_of_credited_deposit` |
| `excluded_invalid_row_is_frozen` | Its `Note` column now needs a confirmation | It passes with `--accept-ambiguities`. `takes_or_reports_each_id_and_never_both` |
| `release_payout_missing_from_open_payouts` | It needs the program of 0.1.0 | `opens_payout_that_has_only_its_operation` |
| `court_order_fails_between_upgrade_steps` | The same | `commits_or_withdraws_an_order_after_a_temporary_refusal` |
| `upgrade_backup_disables_all_officers` | The same | `anchors_revocation_right_after_activation` |

`decisions_before_upgrade_are_not_recovered` and `release_console_copy_revives_disabled_officer` need that program too, and were not started. Their tests are
`recovers_decisions_from_before_a_console_key_replacement_and_before_relays` and `disables_the_officers_of_a_backup_from_before_anchors`.
