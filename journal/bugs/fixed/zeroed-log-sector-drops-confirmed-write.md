# One zeroed sector of a log dropped the last confirmed write

Status: fixed

A model testing the fixes killed a shop and a console, and zeroed one sector of each write-ahead log. An answered request was gone, and a revoked
token worked.

Our [first fix](damaged-console-log-drops-records.md) was tested with single bits. The page that follows a transaction starts in the sector in which
that transaction ends, so one sector took both.

Two pages now follow. A write of the console or the shop therefore takes three syncs, where release 0.2.0 took one. We have not measured that on a
slow disk.

Test: `loses_no_transaction_to_a_zeroed_sector_without_an_error`, for every sector of 512 and 4,096 bytes.
