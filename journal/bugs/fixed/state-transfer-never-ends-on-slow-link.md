# A returning bank does not catch up on a slow link

Status: fixed

- **Found by:** a model's stress test of 0.3.0, with rate limits on loopback. Its processor was not recorded.
- **Symptom:** A bank had missed about 12,000 payments, or 10 MB, and came back to an idle ledger. At 10 and at 20 Mbit/s it was still not ready after 120 s, although it had received 149 and 299 MB.
  At 50 Mbit/s it took 10 s. With two other banks stopped, the slow bank could not complete the quorum, so a payment stayed pending.
- **Cause:** State transfer sends its request for a chunk of 4 MiB to one more peer after each `HEDGE_DELAY` of 250 ms, and prefetches five further chunks in the same way. Up to six copies of each then share the link.
  `CALL_TIMEOUT` ends every call after 10 s, even while its bytes arrive. The peers still send the abandoned responses, which delay the next attempt.
- **Fix:** A transfer that moves bytes neither times out nor is copied, and a cancelled one [stops at its sender](../../slow-links.md#catch-up).
- **Test:** `catches_up_over_a_slow_link_with_one_copy_of_the_gap` in `septet-simulation`, and the tests of hedging and cancellation in `septet-link`.
