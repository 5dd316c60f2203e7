# A shop's syncs showed when it had sold

Status: fixed

**Found** by a model reading the shop. It read each sale from the banks twice, and banks could pair the two reads by their times. That narrowed 22% of the sales to fewer than 10,000 payments (calculated).

**Fix.** A shop learns of a sale from its mailbox. It searches the banks at a fixed interval for its unpaid requests only, and reads an output there, once, only if its receipt is late or lost.

**Test.** `sells_without_banks_and_reads_no_delivered_sale_there`.
