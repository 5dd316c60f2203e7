# A damaged result was never collected again

Status: fixed

A model testing disk faults changed one bit in a stored result. Its downloads failed for good, also after a restore.

Only missing files started a new collection. Rows that do not decrypt, or shares with a wrong checksum, now start one too, and the
request fails with `unavailable`. The cost: a download of evidence reads the shares once more.

Test: `collects_damaged_results_again` (tests/console/order_decisions.rs).
