# A damaged log blocked the backup that replaced it

Status: fixed

A model testing the fixes followed the advice to restore a backup, and got the same error, because the damaged log was still there.

SQLite cannot read the generation of a log whose start is damaged, so the damage check came first. The generation is now taken from any copy of the
first page that still authenticates, and a foreign log is discarded whether or not it is damaged.

Test: `discards_a_damaged_log_of_another_state`.
