# Two stopped and two lagging banks made a payment fail

Status: fixed

**Found** by a model recording requests under faults. One `pay` ended after 20 s with "the banks disagree on a table". Two banks were down, two
others had just returned, and court orders were running. No bank was faulty.

**Cause.** Each bank answers a read of the freeze list from its own newest state, and the wallet needs three equal answers. After a failure it chose the
banks that had been in no failed group, which were the stopped ones. The banks that replaced them came from the failed group again, so the three current
banks were never asked together. A lagging bank also displaced any current one that was slower.

**Fix.** Once three answers have different roots, a read counts only answers with the same roots, and asks further banks until three agree. If those hold
equal shares, they get new ones. Accepting one bank's list against the certified root was rejected: the root does not cover the changes, so that bank could
make the wallets of one shard download it.

**Cost.** None while banks agree.

**Test.** `reads_a_table_beside_two_stopped_and_two_lagging_banks`, which failed with the same message.
