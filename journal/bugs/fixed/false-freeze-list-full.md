# A freeze was refused although the list had capacity

Status: fixed

A model reading the freeze rules found that an account which the same block had unfrozen counted as an addition. Near the list's
capacity, a freeze after an unfreeze got `freeze_list_full`. Rule version 3 subtracts those accounts.

Test: `reuses_freeze_list_capacity_in_the_block_that_frees_it` (septet-store), which also shows the refusal under version 2.
