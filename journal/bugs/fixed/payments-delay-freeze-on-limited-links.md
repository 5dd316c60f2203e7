# Payments beyond the links' bandwidth stop commits and delay a freeze

Status: fixed

- **Found by:** a model's stress test of 0.3.0, with rate limits on loopback. Its processor was not recorded.
- **Symptom:** Seven healthy banks were offered 800 payments/s, for which each must send about 15 Mbit/s. With uploads limited to 4 Mbit/s, commits stopped for over 30 s, and a single freeze took 39 to 66 s
  from its fifth approval. At 8 Mbit/s it took 26 s. With 20 payments/s on the 4 Mbit/s links, it took 0.28 s. This breaks the promise that payments cannot delay an approved order.
- **Cause:** It was inferred from the code and the metrics, and has three parts.
  - An order's batch uses the same TCP connection as the batches of payments, and waits behind whatever the socket has already accepted. That was 1 MB, or over 12 s of a slow link.
  - A worker's admission window never falls below `MIN_WINDOW`, which is 1,024 payments, however long their acknowledgements take.
  - A worker repeats the certificate of each unexecuted batch after every `CERTIFICATE_RETRY_DELAY` of 500 ms, without backoff, so a stall adds traffic.
- **Fix:** Payments have a window that keeps queues short, admission follows the links, and repeats back off. [The journal](../../slow-links.md#payments-beyond-the-bandwidth) has each part's gain.
- **Test:** `settles_payments_and_a_freeze_on_links_that_the_load_exceeds` in `septet-simulation`.
