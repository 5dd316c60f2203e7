# An old ledger outgrows its index filters, and finally its note tree

Status: open

- **Found by:** a model reading the journal.
- **Symptom:** Beyond 2 billion keys, about two days at 3,000 payments/s, [every nullifier lookup reads the disk](../../age.md). No run of a ledger has been that large. The note tree is full after 15.8 years at 4,000 payments/s.
- **Cause:** The filters have a fixed memory budget, and the circuit has a fixed depth.
- **Evidence:** Seen in benchmarks of the store only. The years are calculated.
- **Lead:** Shard the index. A deeper tree needs a new circuit.
- **Test:** None.
