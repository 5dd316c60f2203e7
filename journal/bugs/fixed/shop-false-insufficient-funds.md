# A stall caused a false `insufficient_funds`

Status: fixed

**Found** by a model testing the clients. Three validators paused between a commit and the next anchor, and a covered payment was
refused.

**Cause.** If no anchor covered a committed payment's change within 4 s, planning went on without those notes, and the shop took
the refusal as final.

**Fix.** Planning waits for the change, and fails with `unavailable` after the timeout.

**Test.** None in the repository. A script that races to pause three validators in that interval showed the bug, and passes with
the fix, but is not deterministic.
