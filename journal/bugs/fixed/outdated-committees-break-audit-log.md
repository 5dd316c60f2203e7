# A console with outdated committees broke its audit log

Status: fixed

**Found.** A model testing the upgrade rebuilt a machine from a key backup and public files that predate a new console key, and restored a later
console backup. The log then failed verification as changed, for good.

**Cause.** The console logged `detect_restore` before it had seen the ledger, with the replaced key, after entries of the new one. `officer provision`
did the same.

**Fix.** A console logs nothing until five validators have answered it, which they do only under its current key. `officer provision` refuses a log
whose last entry is signed by a key that it does not know.

**Test.** `signs_no_audit_entry_with_a_key_of_outdated_committees` (tests/console/restore/keys.rs).
