# A restart's root can need batches that no bank has

Status: open

- **Found by:** a model testing the all-bank restart.
- **Symptom:** Two banks' workers were down, and the other five banks lost their disks. After the restart, every validator logged `execution waits for a batch that no running worker supplies`, also in a higher epoch.
- **Cause:** The two remaining consensus logs hold blocks whose batches only the five lost disks had, and the root is chosen without regard to batches.
- **Fix:** None in the protocol. The guide now has a way out: delete all seven consensus logs and restart again. The first restart has by then executed the blocks below the lost batch, so the second keeps them.
- **Rejected:** A timeout cannot tell a lost batch from a stopped worker, and would discard acknowledged payments. A sound rule needs a report of absence from every worker of every bank, and agreement on it. It was not attempted.
- **Test:** `known_issue_resumes_although_a_logged_block_has_lost_its_batch`. `resumes_below_a_lost_batch_once_all_consensus_logs_are_deleted` covers the way out.
