# An interrupted restore separated the previous database from its log

Status: fixed

A model reading `restore_backup` noticed that each attempt moved files into a new `before-restore-*` directory, so a kill between two renames left a
file in one and its log in the next. A killed attempt also left hidden copies that outlived a new result key.

All attempts now collect the previous files in one directory, which is renamed when it is complete. A restore and a key rotation share one staging
directory, and each empties it first. A killed `backup` leaves a directory with a visible name.

Test: `keeps_a_database_with_its_log_after_an_interrupted_restore`.
