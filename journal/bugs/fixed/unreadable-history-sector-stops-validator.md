# A public query of an unreadable sector stopped the validator

Status: fixed

A model testing storage made one sector of `entries` return EIO, and each anonymous read of it ended the process. A failed read of any stream now
reports damage to that range, so the query fails with `unavailable` and the repair starts.

Test: `repairs_an_unreadable_sector_that_a_query_meets`.
