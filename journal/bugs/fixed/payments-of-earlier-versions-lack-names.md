# Payments of earlier versions do not name what they paid

Status: fixed

**Found** by a model fixing the wallet. A row that 0.1.0 paid was paid again with a reissued request, if the wallet was restored from its seed or converted
by 0.2.0. A refund that 0.2.0 paid after a backup did not count toward its sale in that backup.

**Cause.** Those versions wrote neither the row's id nor the sale, and a restored wallet could not tell their payments from its own.

**Fix.** Every salt now starts with a marker, so the seed alone shows which payments are of an earlier version. Where one may be repeated, the wallet stops with
`possible_duplicate` and names it:

| What stops | Until |
|---|---|
| A row, on a ledger that 0.1.0 started, if a payment with its payee, amount and memo is unmarked and of no other row | The original request gives that payment a name, or such a row is paid with `--confirm-new`, which its salt records |
| A refund that would exceed its sale together with the later unmarked payments that the database lacks | Their `PUT`s are repeated, or the refund has `confirm_new` |

A model testing this fix found that any later payment with equal terms ended the suspicion, that a row with an address was exempt, and that pending refunds hid a larger one
of 0.2.0. These are fixed too.

**Cost.** On such a ledger, a payroll with unchanged memos needs `--confirm-new` once, even after payments of 0.2.0. The confirmation is not asked for again, because
every later payroll would look the same. One in 65,536 refunds of 0.2.0 has a marker by chance.

**Test.** `recognizes_a_restored_payment_of_version_0_1_0`, `suspects_a_payment_only_while_it_is_ambiguous`, `counts_a_refund_of_version_0_2_0_that_the_database_lacks`,
and `check_wallets` of the upgrade test.
