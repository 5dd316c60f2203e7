# A disabled officer completes a request that was left open

Status: fixed

**Found.** A model testing the console's records sent a deposit's headers, had the maker disabled, and sent the body a minute
later.

**Cause.** The token was checked only when the headers arrived.

**Fix.** Every action and view writes an audit entry in its transaction, and `log_officer_action` now checks the token there. It
costs one indexed lookup.

**Test.** `refuses_request_whose_body_follows_revocation`.
