# One bank can keep an all-bank restart halted

Status: open

- **Found by:** a model reading the journal.
- **Symptom:** It withholds its consent or [the seventh signature](../../restart-links.md), or its worker is silent or falsely claims a batch. A signature that is published late leaves a bank sealed on the unused link until its operator copies `committees.bin`. After a restart that loses a resharing, a replayed dealing can also [mark an honest bank as a bad dealer](../../rule-version-4-review.md).
- **Cause:** A restart needs all seven banks, and a timeout [cannot tell a lost batch from a stopped worker](../fixed/restart-root-needs-lost-batches.md).
- **Evidence:** Only read. No fix has been tried.
- **Test:** None.
