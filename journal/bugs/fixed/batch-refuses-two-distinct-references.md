# A batch refuses `1-23` beside `12-3`

Status: fixed

- **Found by:** a model testing the books.
- **Symptom:** The whole batch was refused, although two batches credited both.
- **Cause:** Rows were compared by letters and digits alone.
- **Fix:** Rows exclude each other by the rule for stored deposits.
- **Cost:** None.
- **Test:** `batch_refuses_two_distinct_references.sh`.
