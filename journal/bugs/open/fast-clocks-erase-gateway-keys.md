# Fast clocks erase the gateway keys

Status: open

- **Found by:** a model testing clocks.
- **Symptom:** All servers' clocks are three days fast for 25 s. After the correction no wallet reaches a bank, until the operators restore `gateway.keys` and the hosts' `gateway.key`.
- **Cause:** `maintain_gateway` erases by the earlier of the clock and the ledger's time, and five fast clocks move both.
- **Evidence:** Seen in 2 of 2 runs on 0.4.0, and once on 0.5.0.
- **Lead:** Erase at most one key for each day of monotonic time.
- **Test:** None. The case `fast_clocks_erase_gateway_keys` takes over 80 s, which is too long for CI.
