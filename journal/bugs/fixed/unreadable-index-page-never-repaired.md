# An unreadable index page stopped the validator at every start

Status: fixed

A model testing storage made one page return EIO. The run was marked, but only a failed checksum led to its repair. A failed read of a page is now the
same error, and a failed read of a run's metadata derives it again.

Test: `accepts_no_double_spend_after_a_misdirected_or_unreadable_page`.
