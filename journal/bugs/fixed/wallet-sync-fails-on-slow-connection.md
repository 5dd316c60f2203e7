# A wallet could not sync over a slow connection

Status: fixed

A model testing the wallet limited it to 4 Mbit/s, and every sync failed. A window of outputs was one response of 6 MB. The wallet expected 1 MB/s, asked further banks for the same bytes, and gave up on
each after a fixed 15 s. A freeze shard of 38 MB had the same limit.

Both the limit of a request and that of a read now restart while a response gains 32 KiB, for up to 30 minutes. Progress does not postpone asking another bank, or a faulty one could stall a wallet
by sending slowly. Outputs come 4,096 at a time, with an allowance of 2 Mbit/s, which costs four more round trips for a window.

`times_out_only_without_progress` shows it, with a freeze shard at 10 kB/s.
