# A worker served a damaged proving key

Status: fixed

A model testing storage changed a bit of the file after the worker's start. The worker served it as an immutable response until its restart.
Wallets refused it and used another bank.

**Cause.** The hash was checked only at the start. **Fix.** The worker checks it before it caches the file, and removes and downloads a damaged one.

**Test.** `tests/cases/damaged_proving_key_served_forever.sh`, which failed without the fix.
