# A payment whose result was never printed was paid again

Status: fixed

**Found** by a model testing the wallet. With a closed pipe as its output, `pay` exited with 0, and its repetition paid again.

**Cause.** A broken pipe counted as a successful write, so the result was acknowledged. `sync` likewise forgot new entries and
expired payments before it printed them, and `request` could discard them.

**Fix.** `pay`, `withdraw` and `sync` fail on any write error, and acknowledge only after the write.

**Test.** `acknowledges_no_result_that_was_not_written`.
