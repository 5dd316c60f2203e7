# `console restore` refuses a backup under a staged result key

Status: fixed

**Found.** A model testing the operator's tools rebuilt a machine from a key backup from before a replacement's commit and a
console backup from after it.

**Cause.** The restore tried only the installed result key.

**Fix.** A backup and a restore select, for each database, the installed or staged key that opens it. The next start installs that
key.

**Test.** `restores_backup_under_staged_result_key`.
