# `resolution submit` times out if its bank's console key changes after its first query

Status: open

**Found** by a model testing the [fix for restarting validators](resolution-submit-fails-while-validator-restarts.md), once without a fault, while another bank submitted the key change.

**Symptom.** The command waits 60 s, says that the resolution may still commit, and calls the bank's workers or validator unavailable, although they are ready. Nothing is lost.

**Cause,** from reading. In `submit_resolution`, only the first query runs under `run_with_current_keys`. The submission runs under `BankConnection::run`
and keeps the replaced key, which the workers refuse.

**Untried fix.** Run the submission under `run_with_current_keys` too. No time was left to build and test it.

**Workaround.** Repeat the command.

**Test.** `tests/cases/submit_keeps_replaced_key.sh`, which is expected to fail. It stops the bank's worker until the key has changed. It is marked as intermittent,
because on an overloaded machine it can mistake a reconnection for the start of the submission, and then passes.
