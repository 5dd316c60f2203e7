# A busy shop is slow to refund, and to absorb its sales

Status: open

- **Found by:** the [final measurements](../../final-measurements.md#the-last-runs) of 0.4.0.
- **Symptom:** A refund took 5 to 20 s, against half a second in an idle shop. Without IFMA, a shop absorbed 47 sales/s, so its backlog grew at 100/s. Since 0.5.0, each operation of a refund also [waits for up to 4.5 s](../fixed/saved-work-starts-without-delay.md).
- **Cause:** Unknown. Refunds are sequential, take up to three operations, and share the prover with the absorptions.
- **Evidence:** Measured on 0.4.0.
- **Lead:** Keep a float in subaccount 0, so that a refund is one proof.
- **Test:** None, since the result depends on the machine's speed.
