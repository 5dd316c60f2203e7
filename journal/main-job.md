# The main job

## On separate machines

One run of `f2b235a` is in [earlier figures](earlier-figures.md#the-main-job). Its mean stage times in ms: seal 7.7, check 0.9, verification 3.5,
acknowledgement 40.8, wait for a proposal 8.3, voting 21.7, certification 16.8. The wiped bank installed a certified snapshot, was ready after
about 1.5 s, and had its history after 31 s. A 90 s run at the same rate without orders or faults gave p50 106 ms and p99 151 ms.

## Failures

- CPU per payment and bank was about 385 us, against a target of 265 us.
- The full-size run gave no figures. The wiped bank's disk filled. Our first diagnosis, two downloads of 15 GB, was wrong: `prepare` had left hard links
  to the base state in its cache and the other banks' directories, so the wipe freed nothing.
- Four of six runs of `capacity.toml` at 34,000 payments/s on one overloaded machine reported 12 to 537 invalid responses, both before and after
  speculative execution. The cause was a 408 that the client misread ([worker's hot path](worker-hot-path.md)), which was overlooked when this page was first written. Two later runs on a machine without AVX-512 IFMA, at 16,000 and 34,000 payments/s, reported none.
  In the first of them, with the generator on the banks' cores, goodput was 5,600 payments/s.
- Latency work began a few minutes before the console's account fixes were merged, although faults were meant to come first.

## The misses

These are of the [runs on one machine](earlier-figures.md#seven-banks-on-one-32-core-machine).

**Erased disks.** Two banks download, verify and write 15 GB each on the disk and the cores that the five remaining banks use, and every one of those
five is needed for each quorum. The validators' mean sync rose from 1.9 to 7.6 ms, voting from 22 to 35 ms and the acknowledgement from 40 to 55 ms. Before
the restart, with the same two banks down, p99 was 109 to 138 ms. The worst two seconds, 540 and 573 ms, came 15 s into the install; we did not trace them.

The main job's last phase has the same cause. At `ce71ff9` its p99 was 206, 445 and 768 ms, with 9, 81 and 672 core-seconds of steal time, and the other phases had 148 to 357 ms.
On tmpfs, the same install under the same rate left p99 at [114 to 119 ms](earlier-figures.md#storage-and-recovery), which points to the disk rather than the cores.

**Commit gap.** Two consecutive faulty leaders cost [two view timeouts and a commit](stable-leaders.md#under-faults). Gaps of 200 to 300 ms also occur in the first second of a run.

**A lost quorum.** Ten seconds leave 80,000 payments, so being normal after 3 s takes 35,000 payments/s from the first moment. At `ce71ff9`, the five seconds after the
return certified 3,600, 10,300, 37,800, 51,100 and 17,000. Each of the three paused banks must first verify the whole backlog, at least 5 core-seconds.
Payments finished in the order of their arrival, except over 1% of those from the seconds around the pause, which were 5 s late. Only the first backup polled,
and health reports did not yet show that its bank was paused. Now whichever bank answers `pending` is polled, and the poll joins the payment at once.
With that and fewer duplicate backups, which were not timed apart, one run certified 3,200, 42,700 and 55,400, and was normal after 3 s. Over 1% of the pause's first second
is still 5 s late, and of two other seconds 1 to 2 s. We did not trace those.

**The reveal.** Consoles and custodians use about 22 core-seconds for it, and payments and the generator leave 13 virtual cores, so 2 s would take nearly all of them.
Twice the threads gave [2.3 s, and p99 of up to 350 ms](reveal-priority.md#pacing). We kept the payments' latency: the reveal's seconds have a p99 of 157 to 171 ms.

**A freeze** took 263 to 418 ms at 3,000/s, although a payment took 93. Only the submitting console learned of the commit at once, and the others polled
every 200 ms. A console now waits at its validator for the next order, and the same freezes take 223 to 231 ms.

## Reviews

A model that had not written the commit path read the certifier, the pipeline, proposals, startup, votes and admission against the protocol pages,
and found no fault. This is not an audit. 512 random simulation seeds passed at `f2b235a`.
