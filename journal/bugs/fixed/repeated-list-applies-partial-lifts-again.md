# Repeating a list of lifts applied its partial lifts again

- **Found by:** a model testing court orders.
- **Symptom:** the second run left out the rows whose holds had ended, and released the other amounts once more.
- **Cause:** the shorter list had another action, so it counted as a new order.
- **Fix:** [rows are compared one by one](../../order-identity.md).
- **Test:** `executes_each_row_of_a_hold_or_a_lift_once`.
