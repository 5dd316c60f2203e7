# A restart's root could need batches that no bank had

Status: fixed

- **Found by:** a model testing the all-bank restart.
- **Symptom:** Two banks' workers were down, and the other five banks lost their disks. After the restart, every validator logged `execution waits for a batch that no running worker supplies`, also in a higher epoch.
- **Cause:** The two remaining consensus logs held blocks whose batches only the five lost disks had, and the root was chosen without regard to batches.
- **Fix:** Before it signs a root, each validator has its worker ask every worker of every bank for the batches above the certified height. One holder suffices to keep a batch. If all lack one, the root is the parent of the first block that lists it.
- **Rejected:** A timeout cannot tell a lost batch from a stopped worker, and would discard acknowledged payments. So a worker that is silent, or falsely claims the batch, still stops such a restart, as any bank can stop a restart by withholding its consent. Deleting all consensus logs remains the way out.
- **Cost:** Two new requests between workers, and one round trip per 64 uncertified batches in a restart. A restart that drops blocks needs every worker. A copy of a worker's data helps only if it is restored before the restart.
- **Test:** `drops_a_logged_block_without_its_batch_only_on_command` failed without the fix. `keeps_a_logged_block_whose_batch_only_a_stopped_worker_has` and `resumes_without_a_worker_once_all_consensus_logs_are_deleted` cover a stopped worker.
