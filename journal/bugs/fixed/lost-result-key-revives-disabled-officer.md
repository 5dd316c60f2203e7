# Replacing a lost result key revived a disabled officer

Status: fixed

**Found.** A model testing the console disabled a checker under the bank's second result key, lost that key, restored the backups
of the first, and installed a third. The checker signed in.

**Cause.** The revocation's anchor needs the lost key, and the console skipped an anchor that it could not decrypt.

**Fix.** If a result key is missing, such an anchor between the backup and the newest key disables every officer of the backup.
The operator must then provision officers again. A foreign anchor disables nobody while no key is missing.

**Test.** `tests/cases/lost_result_key_revives_disabled_officer.sh`.
