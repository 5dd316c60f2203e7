# Banks' own payments shrink the cover

Status: fixed

A model reviewing the reads calculated it. Two banks that add 5,000 payments/s to 3,000 leave 3,840 others in a window of 10,240.

**Cause.** A read hid a note among a number of positions, and banks can fill positions.

**Fix.** A read names a [cover](../../../docs/protocol/reads.md#covers): adjacent windows that span at least 7.4 s of ledger time. That is 3.4 s, and the skew of 2 s by which a faulty
leader can move each end. The wallet reads one row from each window with the same shares, and verifies them all. It finds the cover from the times of all
boundaries in a group of 16 windows, because a search outwards from the note would show the note's window. Banks and the wire format are unchanged.

**Cost** (calculated). A note takes 3 windows at 3,000 payments/s, 6 at 8,000, and one below 1,380. Each costs three banks 0.5 ms from the cache, and the wallet 5 kB.
The boundaries take three to five round trips and 8 to 16 kB. In `bounds_requests_and_bytes_on_a_large_ledger`, a payment and the sync that finds it
take 57 to 58 kB instead of 53, so that test's budget rose from 56 to 60.

**Limit.** A cover is at most a group, which has 10,000 of the others' payments up to a total of 49,000/s. The highest rate that the ledger has shown is 30,000/s. A restore's lookups
show a directory, which among the newest million notes can have only 2^16 positions: 12,288 payments of others at 8,000/s.

**Test.** `covers_enough_payments_of_others` divides groups at 3,000 to 49,000 payments/s. No test fills real windows that fast.
