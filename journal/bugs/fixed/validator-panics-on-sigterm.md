# A validator could panic while it stopped

Status: fixed

- **Found by:** a model testing the upgrade, once, in a validator of 0.2.0 whose code for this was unchanged.
- **Symptom:** After SIGTERM the log had the panic `called after complete`. The validator started normally afterwards.
- **Cause:** When the runtime had stopped a download, execution polled its finished channel again.
- **Fix:** It does not poll a terminated channel. There is no cost.
- **Test:** `keeps_waiting_after_its_task_has_stopped` (septet-node).
