# An approved freeze or urgent hold waited for up to 24 s

- **Found by:** a model reading the history.
- **Symptom:** its accounts could pay for that long during a run of freezes.
- **Cause:** the freeze interval grew during a run.
- **Fix:** [rule version 5](../../rule-version-5.md#the-freeze-interval) keeps it at 3 s. [That remainder](../open/queued-freeze-lets-accounts-pay.md) is open.
- **Cost:** a wallet that needs over 1.5 s to prove may have to wait for the end of a run.
- **Test:** `limits_the_wait_to_the_freeze_interval_from_an_activation_during_a_run_of_freezes`.
