# A faulty bank can spoil an all-bank restart in two rare cases

Status: open

- **Found by:** a model reading the [restart links](../../restart-link-review.md#restart-links).
- **A lost certificate stays valid** if five banks have lost their disks, and a faulty leader gave the block that replaces it the same height and millisecond. The link identifies blocks by their times.
  The five banks have forgotten their votes, which makes six faults with the leader.
- **A withheld link wins** if five clocks were fast during a restart whose seventh signature a faulty bank kept to itself. Once all banks have given up that attempt, only the times order it and the next one. Five wrong clocks are five faults.
- **Why they stay:** Neither can happen with at most two faulty banks.
- **Tests**, expected to fail: `known_issue_refuses_a_lost_block_with_the_height_and_the_time_of_the_root` and `known_issue_replaces_a_withheld_restart_whose_time_is_in_the_future`.
