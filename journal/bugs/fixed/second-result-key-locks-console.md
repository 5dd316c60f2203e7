# An interrupted rotation and a second result key stop the console

Status: fixed

**Found.** A model testing the operator's tools killed the console between its two databases, and replaced the key again.

**Cause.** The rotation tried the installed key and the newest one, and a database was under the one between them.

**Fix.** It tries every staged key. Afterwards it removes those that the committee has listed and replaced.

**Test.** `completes_an_interrupted_rotation_and_waits_for_other_processes`.
