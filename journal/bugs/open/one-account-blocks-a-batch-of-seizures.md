# One changed account blocks a batch of seizures

Status: open

- **Found by:** a model reading the journal.
- **Symptom:** Consoles do not approve the batch if any of its accounts changes before five have [checked it](../../court-batches.md#the-check-of-a-seizure). That check would take about 12 minutes for 27,000 accounts of 24 months.
- **Cause:** An approval covers the whole batch.
- **Evidence:** Only read, and extrapolated from a development build.
- **Lead:** None. Approving an outdated row was rejected, since a restart can bring its version back.
- **Test:** None.
