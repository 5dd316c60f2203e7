# A restore under a fast clock locks everyone out

Status: fixed

**Found.** A model testing the console's records started a restored console nine hours ahead, corrected the clock, and could not
sign in.

**Cause.** The machine's time became each officer's last used code. A lockout under a fast clock lasted too long in the same way.

**Fix.** Reconciliation takes the step from a block, and lowers a step in the future at every start. A lockout that exceeds the
longest one is ignored.

**Test.** `admits_officer_after_fast_clock_is_corrected`.
