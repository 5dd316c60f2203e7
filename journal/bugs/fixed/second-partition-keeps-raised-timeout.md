# A reconnection did not always undo the backoff of a partition

Status: fixed

- **Found by:** a model that ran `resumes_after_faulty_banks_raise_timeouts_in_a_partition` with other seeds.
- **Symptom:** With 3 of 12 seeds, a payment after the partition took 4.4 to 5.7 s, against the limit of 3 s. Seed 0 took at most 0.7 s.
- **Cause:** Each peer's connection lowered the timeout only once until three leaders had a block finalized. The first connection after a start, or the end of an earlier partition, could use that up, and a failing term then took the raised timeout of 6 s.
- **Fix:** Only a connection that lowers a sample counts. The next may do so after 10 s, and that interval doubles, so a peer that keeps reconnecting still cannot prevent progress.
- **Test:** `resumes_after_partitions_with_other_schedules` and `lowers_the_timeout_after_the_first_connection_and_then_at_doubling_intervals`.
