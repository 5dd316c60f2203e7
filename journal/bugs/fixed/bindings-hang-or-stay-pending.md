# The bindings hung in a fork, and stayed pending after a failed write

Status: fixed

**Found** by a model testing the bindings, and by one reading the documents of UniFFI and SQLite.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `pay` raised `Pending` for ever after the disk was full once | A failed write closes the wallet, and only the Rust documentation said to open it again | The next call opens the directory again, with the keys in memory | `test_opens_the_records_again_after_a_failed_write`, and the case `python_binding_stays_pending_after_full_disk.sh` |
| Every call hung in a forked child | The child has the runtime, but not its threads | The call fails and names the fork. A new runtime would not help, since the prover's threads are missing too | `test_refuses_a_call_in_a_forked_process`, and the case `python_binding_hangs_after_fork.sh` |
| A panic became an exception of another type | It crossed the boundary | It is a storage failure, and so `Pending` for a payment | `reports_a_panic_as_an_unknown_outcome` |
| A power loss could undo a saved attempt on Apple's systems (only read) | Their `fsync` does not flush the drive | `PRAGMA fullfsync` | None: it has no effect on Linux |
