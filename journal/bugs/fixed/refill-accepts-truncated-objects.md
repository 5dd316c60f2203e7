# A refill ended with truncated segments

Status: fixed

A model testing the archive interrupted a copy of it. The refill counted the truncated segment as present, and the validator became ready.

**Cause.** It read each object's first byte. **Fix.** It reads the last one, at the same cost. The scan and queries still find any other damage.

**Test.** `refills_a_truncated_segment`, which failed without the fix.
