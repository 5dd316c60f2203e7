# Regressions of the wallet of account states

Status: fixed

A model that had not written the wallet ported the cluster tests of the first circuit's wallet to it, and added tests of delivery. Each of these failed at first.

| Bug | Fix | Test |
|---|---|---|
| An interrupted batch left every row pending, so any later command paid them all, including rows that the user had since corrected | Loading an account forgets the rows that no attempt has shown to anyone | `refuses_a_row_that_combines_many_rows_with_a_paid_one` |
| A pending payment caused `id_conflict` and stayed pending, although it could expire or had expired | A conflicting command, and every batch, first ends the pending payments | `completes_a_pending_payment_before_refusing_other_terms`, `pays_a_replaced_payee_once_after_the_pending_row_has_expired` |
| `sync` did not report an expiry that another command had found | The feed keeps the instruction | `releases_notes_after_expiry` |
| A wallet did not notice that a host had lost a mailbox of which it had read no message yet | A snapshot's version that has gone back is a gap. So is a restore without any snapshot | `recovers_the_payments_that_hosts_have_lost` |
| `sync --full` read every copy of a payment's tag | It reads one match at a time, and remembers those that decrypted | `reads_no_output_with_a_copied_tag` |
| A batch that ended with an error wrote no receipts for the rows of an earlier run | It writes them | `reports_a_partly_paid_batch_with_its_receipts` |
| Without hosts, three outdated answers set the time of a sync and the anchor of a payment | An outdated context makes the wallet ask all banks | `handles_silent_overloaded_and_outdated_banks` |

A payer also learned nothing of a full mailbox, which was found by reading. `pay` now prints the host's refusal. A shop's own search for its requests still reads every copy of a tag.
