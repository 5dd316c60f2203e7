# A freeze can nearly stop all payments

Status: open

- **Found by:** the [runs on many machines](../../many-machines.md#what-limits-it), the [final measurements](../../final-measurements.md), and a model testing overload.
- **Symptom:** At 8,000 offered payments/s, one freeze kept goodput under 1,100/s for 28 s. At full size, nine freezes of 90,000 accounts stopped all certificates for 10 s on idle cores, and left 16,710 payments unsettled. 27,000 holds gave a p99 of 3.4 s.
- **Cause:** Probably `fetch_witness` keeps its context while it waits for slow reads, so every queued payment is stale. The cause of the second is unknown, and so is the generator's share.
- **Evidence:** Each was seen once on 0.4.0.
- **Lead:** Renew the context after a slow witness, and profile a large freeze.
- **Test:** None, since the result depends on the machine's speed.
