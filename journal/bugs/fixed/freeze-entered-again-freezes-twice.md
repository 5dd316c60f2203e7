# A freeze that two banks entered executed twice

- **Found by:** a model reviewing [the identity of orders](../../order-identity.md) before its release.
- **Symptom:** a freeze or a statement was a second order if another bank wrote "Sample Ct." or `12/34` for `12-34`, or had stored its draft before the first was sent. A lifted freeze then returned, or one lift left the
  account frozen. A hold was a second order if its case number had an en dash, as text from a PDF can.
- **Cause:** the hash of orders without rows had the court and case as typed, and no approval compared it. The key of a case dropped only ASCII punctuation.
- **Fix:** the hash has the key of the case and no court, and an approval is refused once an order with that hash has five. The key also drops the General Punctuation block. Orders of 0.4.0 are still found by their former hash.
- **Two regressions of the first fix:** correcting the court of a search's draft returned the uncorrected draft. And in a list with a new row, a row with another amount was reported as already executed, without that difference.
- **Test:** `recognizes_other_spellings_and_keeps_corrections`, which failed before the fix for each of these, and `refuses_a_draft_of_a_freeze_that_another_bank_has_executed`, whose two drafts both committed on a devnet before it.
  `check_equal_orders` needs two committed freezes of one document, and now gives them different case numbers.
