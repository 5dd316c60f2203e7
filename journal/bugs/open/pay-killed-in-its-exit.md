# An unnamed payment that is killed in its exit counts as ended

Status: open. It is the remainder of [a fixed bug](../fixed/killed-pay-counts-as-ended.md).

**Found** by a model reviewing that fix, which killed `pay` at random times and repeated each killed command. Of 64 kills, 2 led to a second payment, both after the output.

**Symptom.** `pay` without a request or an `--id` has printed its result, and then gets SIGKILL, or the machine loses power. Its caller sees an interruption and repeats it, which pays again.

**Cause.** The command's last step records that the user has seen the result. The process then closes its records and exits, which took 23 and 71 ms in two traces on a loaded machine.

**Why it stays.** The next command sees only the files, and no program can make its last write and its exit atomic. Without that write, a second payment of the same amount and memo would be answered with the first. Exiting without closing the wallet would only shorten the interval, and would make every payment look like a crash.

**Test.** The case `pay_killed_in_its_exit_pays_twice.sh`, expected to fail.
