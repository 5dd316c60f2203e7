# A test's paused bank could still answer

Status: fixed

- **Found by:** a run of all tests at a load average of 470.
- **Symptom:** `stores_no_second_account_without_current_ledger` found a stored registration, which needs five validators' answers, after it had paused three banks.
- **Cause:** By reading, `pause_bank` returned once SIGSTOP was sent. A process's threads run on until one of them handles it. We did not reproduce the failure.
- **Fix:** It waits until the processes have stopped. The test is unchanged.
