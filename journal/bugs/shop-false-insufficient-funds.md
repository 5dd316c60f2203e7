# A stall could cause a false `insufficient_funds`

Status: fixed

**Found** by a model reading the code. It was not reproduced.

**Cause.** If no anchor covered a committed payment's change within 4 s, planning went on without those notes, and the shop took
the refusal as final.

**Fix.** Planning needs every note now, since a payment spends all flagged ones. It waits for the change, and fails with
`unavailable` after the timeout.

**Test.** None shows it: the stall must begin between a commit and the next anchor.
