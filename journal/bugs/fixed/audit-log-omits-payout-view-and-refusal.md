# The audit log omits some views and refusals

Status: fixed

**Found.** A model testing the console's records opened a request's rejection page and approved a payout twice, without an entry
for either.

**Cause.** Those paths had no call to the log, nor had the list of unidentified accounts, a registration's conflict, which names
the customer, or an unconfirmed officer's sign-in.

**Fix.** All five are logged.

**Test.** `completes_each_interrupted_payout_once`, and `test_rejected_request_on_narrow_screen` in the browser.
