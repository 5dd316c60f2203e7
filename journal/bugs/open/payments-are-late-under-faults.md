# Payments are late during a committee change, a shard's failure, or with faulty banks

Status: open

- **Found by:** the [final measurements](../../final-measurements.md) of 0.4.0, and a model reading the journal.
- **Symptom:**
  - A committee change at 8,000/s gave a p99 of 8.9 s (seen once).
  - `shard-failures.toml` [left 63,136 payments unsettled](../../index-shards.md#failed-runs-on-one-machine) at its own 6,000/s, and has passed only at 2,400/s. By reading, a shard machine that hangs in a refill costs one timeout for each copy.
  - Two faulty banks raised the p99 to 1.4 s by wasting their turns. By reading, they can also [fill a slow link](../../link-review.md), and hold a term for 20 s on a slow network.
  - Under a lasting overload, all payments of over 4 s [have the same chance](../../slow-links.md#the-oldest-payments-first), so one can be refused until its deadline.
- **Cause:** Unknown for the first two.
- **Lead:** Repeat the first two on an idle machine, with a profile.
- **Test:** None, since the result depends on the machine's speed.
