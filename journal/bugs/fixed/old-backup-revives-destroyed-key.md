# An old key backup revived a destroyed decryption key

Status: fixed

A model reading the custodian saw that it destroyed replaced keys only once for each key state. It now checks at every poll, which costs one listing
of its directory.

Test: `tests/cases/old_backup_revives_destroyed_key.sh`.
