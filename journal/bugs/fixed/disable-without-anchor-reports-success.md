# `officer disable` hides that its anchor is missing

Status: fixed

**Found.** A model testing the console's records disabled a maker while the worker was down, restored a backup and signed in.

**Cause.** The timeout of the wait was discarded. A revocation by `officer provision` also waited for the next periodic anchor.

**Fix.** A restore takes such revocations from the database that it replaces, so only a lost disk undoes one. `disable` fails with
`unavailable` and says so, the other commands and the pages warn, and the anchor loop looks for revocations five times a second.

**Test.** `reports_and_keeps_revocation_without_anchor`.
