# A review called registered accounts unregistered

Status: fixed

**Found.** A model reading the console.

**Cause.** The review counted unregistered accounts, waited for a current ledger, and then reported the earlier count.

**Fix.** It counts again after the wait, as the preview does.

**Test.** `counts_unregistered_accounts_on_a_current_ledger` (tests/console/order_decisions.rs).
