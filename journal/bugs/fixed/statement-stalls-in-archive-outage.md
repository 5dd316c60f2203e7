# No bank got a statement while three archives were down

- **Found by:** a model testing storage.
- **Symptom:** a reveal completed, and a statement of the same payment was still collecting after 90 s.
- **Cause:** three of the tracer's queries read the entry and note arrays, and a validator did not ask its peers for those.
- **Fix:** it takes them, and the buckets of deposits, from three equal answers of peers. `CountEntriesBefore` now needs a checkpoint of that time, or else a lagging bank and two faulty ones could agree on a count that is too low.
- **Cost:** during an outage, peers learn the positions that a tracer reads. Their own custodians read the same.
- **Test:** `tests/cases/statement_stalls_in_archive_outage.sh`.
