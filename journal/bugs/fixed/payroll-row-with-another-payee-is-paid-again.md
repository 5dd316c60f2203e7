# A paid row was paid again after its payee's account was replaced

Status: fixed

**Found** by a model testing payrolls. An employee sent a request from a second wallet. The batch ran again with the same `--id`, and paid that row a second time.

**Cause.** A row's id derives from its payee's account, and only the accounts in the file were compared with the batch's payments.

**Fix.** The batch finds its payments to all accounts. An unpaid row with the amount of a paid row that the file no longer has fails with `id_conflict`.
A first version also compared the memo, and a second model showed that a request with another memo was still paid.

**Cost.** To add a row with the amount of a paid one, the paid one must stay in the file.

**Test.** `refuses_a_paid_row_with_another_payee`.
