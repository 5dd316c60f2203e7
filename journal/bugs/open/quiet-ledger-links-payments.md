# Timing hides a payment among fewer than 10,000 on a ledger that is not busy

Status: open

- **Found by:** the [observer](../../final-check.md), and models reading the known issues.
- **Symptom:** A payment that follows a sync, an opening or a deposit is one of the payments of 4.5 s. That is under 10,000 below 2,200 payments/s, as on every new ledger, and 450 at 100/s. Below one a second there is no delay. Any bank or host can also steer wallets to one relay, by failing the requests of the others.
- **Cause:** The delay is at most 4.5 s.
- **Evidence:** Calculated. The observer's only full run, on 0.4.0 at 1,476 payments/s, had four sets under 10,000. It has not run since [the](../fixed/second-read-of-a-path-has-no-delay.md) [fixes](../fixed/tile-names-too-few-operations.md).
- **Lead:** [The delays now stay on](../fixed/wallets-drop-their-delays.md) below 730 payments/s. A set of 10,000 at 100/s needs a delay of 100 s, or cover operations.
- **Test:** None.
