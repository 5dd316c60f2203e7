# Payments were late while two banks recovered under load

Status: open

- **Found by:** models reading earlier fault runs.
- **Symptom:** Payments missed their deadlines while two banks recovered under full load, and after outages.
- **Reproduction:** `septet-bench run workloads/main-job.toml` on 32 cores without AVX-512 IFMA. All [six runs](../../cost-of-bank-fixes.md#at-full-size-and-8000-paymentss) missed 0.02% to 2.2% of the deadlines. In five, only the phase of the recovery had a p99 over 2 s. At 3,000 payments/s, the same kind of machine missed none in six runs. With the [AVX2 backend](../../avx2-backend.md#the-main-job), three runs at 8,000/s missed none, with the cores 91% busy during the recovery. `SEPTET_ARITHMETIC_BACKEND=portable` restores the earlier cost of a proof.
- **Cause:** Probably CPU: there, seven banks verify proofs on the same cores, and the two that catch up compete with the five that certify. The generator lagged by up to 1.5 s too. We have no profile. Two other causes are fixed: [a sudden slowdown](../fixed/view-timeout-lags-sudden-slowdown.md), and [a timeout that stayed raised after a partition](../fixed/second-partition-keeps-raised-timeout.md). So are the retry of batch fetches and the failover from a blocked disk.
- **Fix:** Not shown yet. Blocks for catch-up are now read and imported at a low priority, and yield to payments on the links, but the benchmark has not run since.
- **Test:** That benchmark, which exits with 1. The suites have none, because its result depends on the machine's speed.
