# A restarted fifth bank could not vote for the block with its own nonce

Status: fixed

- **Found by:** a model investigating a failure of `resumes_within_three_seconds_of_quorum`, after a new task had changed the simulation's schedule.
- **Symptom:** With exactly five banks, the first term after the restart of one of them failed, and the first payment took 3,013 ms.
- **Cause:** The leader listed an unconfirmed batch together with the startup nonce. A vote for it needs the voter's own acknowledgement, and a new worker acknowledges nothing until its validator is ready, which needs that nonce to be finalized.
- **Fix:** A leader lists no unconfirmed batch while a nonce awaits finalization. The same payment takes 2,378 ms, of which about 2 s pass until the peers' connections from before the power loss time out.
- **Cost:** One more one-way delay for the batches of those few blocks. A faulty bank can cause it at will, as it could with a false report of a missing batch.
- **Test:** `resumes_within_three_seconds_of_quorum` failed without the fix. That depends on the schedule.
