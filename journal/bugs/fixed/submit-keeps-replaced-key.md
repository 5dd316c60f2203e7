# `resolution submit` times out if its bank's console key changes after its first query

Status: fixed

**Found** by a model testing the [fix for restarting validators](resolution-submit-fails-while-validator-restarts.md), once without a fault, while another bank submitted the key change.

**Symptom.** The command waits 60 s, says that the resolution may still commit, and calls the bank's workers or validator unavailable, although they are ready. Nothing is lost.

**Cause,** from reading. In `submit_resolution`, only the first query ran under `run_with_current_keys`. The submission ran under `BankConnection::run`
and kept the replaced key, which the workers refuse.

**Fix.** The submission runs under `run_with_current_keys` too. The installation of the bank's own new approval key stays outside it, because that
changes a key, and a second run would not report the installation.

**Test.** `tests/cases/submit_keeps_replaced_key.sh`, which stops the bank's worker until the key has changed.
