# A console is ready without a quorum

Status: not a bug

- **Found by:** a model reviewing the release.
- **Symptom:** A console's `/ready` answers 200 while the ledger is stalled.
- **Cause:** By reading, a started console's readiness does not depend on certification, and the operator guide's table of causes says the same.
- **Fix:** None. Load balancers use `/ready`, and officers need the console during a stall. The validator's and the workers' `/ready` report the missing quorum.
- **Test:** None added.
