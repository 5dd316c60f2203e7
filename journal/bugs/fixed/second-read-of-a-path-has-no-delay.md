# A second read of a path had no delay

Status: fixed

The [observer](../../final-check.md#a-read-of-paths-follows-the-anchor) found that a read of paths names the anchor of the payment that follows. The fix delayed an attempt once, for fear that every anchor needs such a read while no host
answers. A model reading the history noted that the second read kept the leak.

The fear was wrong for an attempt's own paths. The wallet keeps the nodes that it has read, and a path gains a group only when the tree passes a multiple of 4^h, so those events become four times rarer each time. An attempt now delays again
after every read of its own paths. It still delays only once for the freeze list and for other attempts' paths, which a run of freezes or a payroll can cause without end.

Without hosts, a payment right after another takes about one more delay of 2.25 s (calculated). The test is `delays_a_payment_after_each_read_of_its_own_paths`.
