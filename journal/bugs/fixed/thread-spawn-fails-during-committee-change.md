# A process could panic or exit while it started again at a committee change

Status: fixed

- **Found by:** a model that saw validators panic with "failed to spawn thread" at a committee change.
- **Symptom:** The process could end instead of executing its program again.
- **Cause:** During `execve`, Linux fails `clone` with EAGAIN in every thread that shares the caller's `fs_struct`. A C program that starts threads while it calls `execve` exited for that reason in 33 of 200 runs.
- **Fix:** The calling thread first runs `unshare(CLONE_FS)`, after which that program failed in none of 200 runs. Where a seccomp filter forbids the call, the process logs a warning and the race remains. The systemd unit permits it.
- **Test:** `lets_other_threads_spawn_until_the_process_is_replaced`.
