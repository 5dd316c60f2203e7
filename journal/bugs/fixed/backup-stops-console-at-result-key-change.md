# A backup stopped the console at a change of the result key

Status: fixed

**Found** by a model testing operator procedures. While `console backup` ran, the console exited with status 1 and `another process has records.sqlite open`, at each start until the backup had ended. Nothing was lost.

**Cause.** The console replaces each database with a copy under the new key, which is safe only if no other process has it open. It treated that temporary state as a failure.

**Fix.** It logs a warning and repeats the rotation each second. A signal still stops it.

**Cost.** The console serves nothing until the backup has ended, as before.

**Test.** `installs_a_result_key_after_another_process_has_closed_the_database` (tests/console/committees.rs).
