# A full-size reveal hung once

Status: open

An earlier benchmark run with four threads hung for seven minutes during a reveal, as `journal/reveal-priority.md` records. A
model read the collector's waits again and found no cycle: a chunk is decrypted without a thread permit, and no task on the pool
waits for the runtime. Six later full-size runs at 3,000 payments/s, with the default threads, did not hang. The cause is unknown, and no test shows it.
