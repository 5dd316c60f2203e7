# A restore under a slow clock keeps recent tokens

Status: fixed

**Found.** A model testing the console's records started a restored console an hour behind, and deposited with a signed-out token.

**Cause.** Only tokens older than the machine's time were revoked.

**Fix.** A copied file loses every token. Tokens also expire by the newest block's time if the machine's is earlier.

**Test.** `revokes_restored_tokens_that_are_newer_than_clock` and `follows_ledger_when_clock_is_wrong`.
