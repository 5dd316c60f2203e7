# A successor is ready, but no wallet can reach it

Status: open

- **Found by:** a model testing a bank's replacement.
- **Symptom:** Until the successor publishes its entry, which the guide now asks for, the directory has the former operator's gateway keys, and no probe shows that. With three such successors, two stopped banks stop wallets' syncs and payments. By reading, a bank that is rebuilt from a key backup older than its gateway keys is equally unreachable.
- **Cause:** The successor's resolution does not carry those keys, and no worker compares `gateway.keys` with the directory.
- **Evidence:** Seen in 3 of 3 runs on 0.4.0, and once on 0.5.0.
- **Lead:** Report the mismatch in `bank status`, and publish the entry with the replacement.
- **Test:** None. The case `successor_is_ready_but_unreachable_for_wallets` replaces three banks, which is too long for CI.
