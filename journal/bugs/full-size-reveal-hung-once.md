# A full-size reveal hung once

Status: open

An earlier benchmark run with four threads hung for seven minutes during a reveal, as `journal/reveal-priority.md` records. A
model read the collector's waits again and found no cycle: a chunk is decrypted without a thread permit, and no task on the pool
waits for the runtime. The full-size run was not repeated, so the cause is unknown, and no test shows it.
