# A bank recovers slowly, and may never catch up

Status: open

- **Found by:** a model reading the journal.
- **Symptom:** A bank with an empty disk needs [2 hours after one year, and 11 after five](../../age.md), as one of the two faults. It then executes blocks no faster than the ledger's capacity. It abandons a sole honest holder below about 560 kbit/s at each chunk, and after adopting segments it needs three equal answers for the rest of its gap.
- **Evidence:** The hours are calculated, and the rest was only read. Without IFMA, the wiped bank of each main job of 0.4.0 was not ready after 39 s.
- **Test:** None.
