# Four briefly fast clocks halted the ledger

Status: fixed

- **Found by:** a model testing the commit path.
- **Symptom:** Four clocks were a year fast for 4 s. Afterwards nothing committed, even after an all-bank restart.
- **Cause:** The three correct validators adopted the median. Later blocks had to be after the parent's time and near the voters' clocks, which no block could be.
- **Fix:** A leader follows a large forward step only if [five clocks confirm it](four-fast-clocks-block-orders-after-correction.md), or the finalized block time does. Requiring five peers in every case failed the existing test with two wrong clocks and two stopped banks. If five clocks still move block time ahead, it then runs at half speed. Accepting only the parent's time plus 1 ms was rejected, because an idle ledger would take 100 s per anchor. A limit by monotonic time was rejected, because a validator cannot tell a pause from a clock step. What five fast clocks still cost is in [block-time-stays-ahead-after-five-fast-clocks.md](../open/block-time-stays-ahead-after-five-fast-clocks.md).
- **Test:** `keeps_block_time_when_four_clocks_are_briefly_fast` and `commits_payments_and_freezes_while_block_time_is_ahead_of_all_clocks`.
