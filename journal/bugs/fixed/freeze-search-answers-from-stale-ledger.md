# The freeze search answered from a stale ledger

Status: fixed

A model testing clocks set a console two minutes back and cut off its validator. The search reported a frozen account as free.

The console compared the last block's time with its own clock. It now asks five validators for their heights, and waits until it
has recorded the orders up to that height. The warning on the pages also uses the monotonic clock. The same proof replaces the
clock before a `target_error` is stored.

Test: `tests/cases/freeze_search_answers_from_stale_ledger.sh`, which needs a shifted clock and a packet filter.
