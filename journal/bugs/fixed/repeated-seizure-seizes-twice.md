# Repeating a seizure seized its amount again

- **Found by:** a model testing court orders.
- **Symptom:** one order for 200.00 gave the court 400.00 when the maker repeated the command, or sent the form again after a further balance order.
- **Cause:** a repetition was found by the hash of the action, and a seizure's action has the account's version and the inquiry, which the first seizure itself outdates.
- **Fix:** [an order is identified by its instruction](../../order-identity.md), and its rows are compared with earlier orders before they are checked against the ledger.
- **Rejected:** a hash of the maker's input. Only the proposer has that input, and the orders of 0.4.0 have no such hash.
- **Test:** `tests/cases/repeated_seizure_command_seizes_twice.sh`, which failed on 0.4.0, and `test_holds_and_seizes_once_for_a_repeated_form` in the browser.
