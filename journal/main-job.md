# The main job on separate machines

One run of `f2b235a` is in [performance](../docs/performance.md#the-main-job). Its mean stage times in ms: seal 7.7, check 0.9, verification 3.5,
acknowledgement 40.8, wait for a proposal 8.3, voting 21.7, certification 16.8. The wiped bank installed a certified snapshot, was ready after
about 1.5 s, and had its history after 31 s. A 90 s run at the same rate without orders or faults gave p50 106 ms and p99 151 ms.

## Failures

- CPU per payment and bank was about 385 us, against a target of 265 us.
- The full-size run gave no figures. The wiped bank downloaded the base state and then a snapshot, 15 GB each, which filled its disk.
- Four of six runs of `capacity.toml` at 34,000 payments/s on one overloaded machine reported 12 to 537 invalid responses, both before and after
  speculative execution. The cause was a 408 that the client misread ([worker's hot path](worker-hot-path.md)), which was overlooked when this page was first written. Two later runs on a machine without AVX-512 IFMA, at 16,000 and 34,000 payments/s, reported none.
  In the first of them, with the generator on the banks' cores, goodput was 5,600 payments/s.
- Latency work began a few minutes before the console's account fixes were merged, although faults were meant to come first.

## Reviews

A model that had not written the commit path read the certifier, the pipeline, proposals, startup, votes and admission against the protocol pages,
and found no fault. This is not an audit. 512 random simulation seeds passed at `f2b235a`.
