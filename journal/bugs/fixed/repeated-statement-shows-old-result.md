# A repeated statement opened the old result as if it were new

- **Found by:** a model testing the pages in a browser.
- **Symptom:** after further payments, the same input led to the first order, marked "Result ready", with no message and no way to get a newer one.
- **Cause:** the form redirected to the earlier order silently.
- **Fix:** the preview says which order has the instruction and when it ran, and offers [a deliberate repetition](../../order-identity.md#deliberate-repetitions).
- **Test:** `tests/browser/test_statements.py`, and `returns_the_first_order_of_each_other_kind_at_any_bank`.
