# The history check cannot read a restart link

Status: fixed

- **Found by:** a model reading the history.
- **Symptom:** After a `lose_disks` episode, the checker crashed while it decoded the committee chain.
- **Cause:** It knew only committee changes, and not that a restart binds later signatures to its id.
- **Fix:** It decodes both kinds of link, and verifies each checkpoint with the id of the restart before it.
- **Cost:** None.
- **Test:** `run_history_check.py --episodes lose_disks` passed with five restarts, and detected the seeded `invalid_quorum`.
