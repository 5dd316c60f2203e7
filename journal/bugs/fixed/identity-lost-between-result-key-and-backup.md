# Identity records were lost between a new result key and the next backup

Status: fixed

**Found.** A model testing the console registered a customer after a new result key had committed, and restored the earlier
console backup with both keys. The account had no identity record.

**Cause.** The rotation drew a random identity secret, which no backup had.

**Fix.** The secret derives from the new result key and a root secret in the database. An old backup with the old key still cannot
compute it. A rotation also derives the secrets of skipped keys that the committee has listed.

**Test.** `tests/cases/identity_lost_between_result_key_and_backup.sh`.
