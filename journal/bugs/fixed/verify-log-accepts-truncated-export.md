# `verify-log` accepts a truncated export

Status: fixed

**Found.** A model testing the console's records verified the first ten lines of an export.

**Cause.** Every prefix of a hash chain is valid.

**Fix.** An export ends with its own entry, and `verify-log` requires that and prints its time. A file that is cut at an earlier
export equals that export, and shows that one's time.

**Test.** `provisions_officer_who_signs_in_and_out`.
