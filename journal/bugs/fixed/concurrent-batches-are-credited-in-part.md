# Two overlapping batches exceed the issuance limit, and one is credited in part

Status: fixed

- **Found by:** a model testing the books.
- **Symptom:** The rest stayed stored, and took every amount that a withdrawal freed.
- **Cause:** The check read only the ledger's totals.
- **Fix:** The transaction that stores a deposit, a batch or a return also counts the stored ones that those totals may lack.
- **Cost:** Near the limit, a deposit that would just fit can get `unavailable` while others commit. Two consoles that credit at once, or a resolution that lowers the limit meanwhile, can still leave deposits waiting: see [the open bug](../open/two-consoles-exceed-issuance-limit.md).
- **Test:** `concurrent_batches_are_credited_in_part.sh`.
