# An order whose court key was removed stayed approved

Status: fixed

**Found.** A model reading the console.

**Cause.** Every `unknown_court_key` counted as temporary, so the order was submitted again until its approval deadline, and its page
said that it would commit. A removed key is never registered again, and neither is another court's.

**Fix.** In those two cases the order fails.

**Test.** `fails_an_order_whose_court_key_was_removed` (tests/console/order_decisions.rs).
