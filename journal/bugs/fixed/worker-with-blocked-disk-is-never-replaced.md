# A worker with a blocked disk was never replaced

Status: fixed

- **Found by:** a model reading the commit path.
- **Symptom:** With two banks down, a simulated payment took 18.6 s.
- **Cause:** The worker kept its connections, and origins waited for it for a batch's lifetime.
- **Fix:** A worker with a sibling refuses batches once a write has taken 1 s, and an origin asks the next worker after 3 s. A backlog of over 3 s can now have a batch verified twice.
- **Test:** `replaces_a_worker_whose_disk_is_blocked`.
