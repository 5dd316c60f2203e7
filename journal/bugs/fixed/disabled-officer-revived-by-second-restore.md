# A second restore revives a disabled officer

Status: fixed

**Found.** A model testing the console's records restored an older backup, disabled a checker, restored a newer backup and signed
in as that checker.

**Cause.** An anchor named the revoked password hash, and the newer backup had another.

**Fix.** An anchor has a random id and a keyed hash of the username in the same 32 bytes. A database that lacks the id disables
that officer. Testing whether the log has the anchored entry was rejected, since it would disable an officer whose change the
backup already has. Credentials that the operator provisions before a new or restored console first serves are exempt. Earlier
anchors are still applied.

**Test.** `keeps_officer_disabled_in_newer_backup`.
