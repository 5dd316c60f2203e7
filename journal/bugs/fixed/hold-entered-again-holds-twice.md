# A hold that was entered again as urgent, or at another bank, held its amount again

- **Found by:** a model testing the pages in a browser.
- **Symptom:** an order for 40.00 held 120.00, with no warning but a table of overlaps.
- **Cause:** a console compared a new order only with its own bank's, and only by the whole action, which includes the urgency.
- **Fix:** every console compares [rows of the same instruction](../../order-identity.md) from all banks, at the entry and again at its approval.
- **Cost:** if two banks enter a row at the same time and the approvals split, one proposer must withdraw.
- **Test:** `executes_each_row_of_a_hold_or_a_lift_once`, `approves_one_of_two_holds_that_banks_enter_at_the_same_time`, and `test_holds_and_seizes_once_for_a_repeated_form` in the browser.
