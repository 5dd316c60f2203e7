# Searches miss a batch row's case, and an order's audit entries

Status: fixed

**Found.** A model testing the console in a browser searched the orders for the case of a signed batch's row, and the audit log for a freeze's case and account.

**Cause.** Only the batch's own number was indexed, and an audit entry names only the order's id.

**Fix.** The index of targets has a keyed hash of each row's case, and is filled again once after the upgrade. An audit entry also matches the case, the targets and the rows' cases of its order, or of the freeze that its order lifts.

**Test.** The browser tests `test_executes_a_signed_batch` and `test_audit_log_finds_an_order_by_case_and_account`.
