# Restarted relays and hosts forgot the banks' new addresses

Status: fixed

- **Found by:** a model testing the operator's procedures.
- **Symptom:** Once all banks had moved, a restart of the relays left every wallet unable to pay.
- **Cause:** They applied committee changes only in memory.
- **Fix:** Each saves the verified changes in its own `committees.bin` within a second, and applies them to its network file at the start.
- **Rejected:** Rewriting `network.json`, which can be shared or read-only.
- **Test:** The case `restarted_relays_lose_banks_that_have_moved`.
