# Whole payments collapse under overload, and at 8,000/s

Status: open

- **Found by:** the [runs on many machines](../../many-machines.md#run-4), and a model testing overload.
- **Symptom:** 99 machines that were offered 8,000 payments/s settled 5,700/s, and 2,000/s during faults. 76% were late and 1% failed. One machine per bank collapsed at 3,000/s. After 25 s of overload at 400/s, a small network stayed at a fifth of that rate for over a minute, although the banks had their capacity back. No money was lost.
- **Cause:** Workers queue up to 8,192 private reads without a deadline, and hosts share that queue. Wallets answer a slow read with more and larger ones, and every sync sends about ten. The benchmark's shared wallets amplify that by an unknown share.
- **Evidence:** Measured on 0.4.0. [One amplifier](../fixed/notice-lookup-starts-at-registration.md) has been removed since, without a new run.
- **Lead:** Scan in a sync only after a sign of another copy, shed late reads, reserve permits for hosts, and never enlarge a read after a timeout.
- **Test:** None. The case `whole_payments_collapse_after_overload` needs an idle machine for three minutes.
