# A change of the committee failed a sync

Status: fixed

**Found** by a model running the history check. In one of 11 changes, a sync failed with "5 of 7 are unreachable", 0.8 s after the resolution had committed. Six banks had no fault.
With the banks on one core, 5 of 100 syncs failed during five changes.

**Cause.** All workers execute their program again at a change, and refuse connections meanwhile. The wallet gave up once five banks had refused two connections each and the request was 0.5 s old.
A submission had the same rule, and then ended as `pending`.

**Fix.** A bank counts as unreachable only after it has refused connections for 3 s. That period starts at its first refusal, so it also applies to a request that has already waited.

**Cost.** Without a network, a command fails after about 5 s instead of 0.6 s, and `request` takes as much longer. Workers that need more than 3 s to listen again still cause `unavailable`.

**Test.** `completes_a_read_while_all_banks_restart`, which failed without the fix.
