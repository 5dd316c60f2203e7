# Small reads took a worker beyond 4 GiB

Status: fixed

A model testing the wallet API sent 100 reads, each with seven large tables and one that the ledger did not have yet. The finished answers waited for
the eighth, outside every budget.

A read now waits for one checkpoint that has all its tables before it computes any. A table can also wait for a directory or the archive, so each
finished answer counts toward its connection's reservation, like an unsent response. Tables in progress were already bounded by permits. We did not
reserve an estimate before the work, because the size of a freeze update or a row of keys is not known then.

Test: `tests/cases/reads_hold_unbudgeted_tables.sh` shows that a waiting read computes nothing. The reservation of finished answers has no test of its
own.
