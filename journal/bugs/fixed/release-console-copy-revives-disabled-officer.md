# A copy of 0.1.0's `console/` is not detected as a restore

Status: fixed

**Found.** A model testing the console's records put the copy from before the upgrade back, and used a disabled maker's token.

**Cause.** A database without a recorded file identity looked like one at its first start.

**Fix.** The first start creates `console-started` in the bank's directory. From then on, such a database counts as restored.

**Test.** `detects_copy_without_file_identity`.
