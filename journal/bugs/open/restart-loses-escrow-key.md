# A restart that loses a resharing loses the escrow key

Status: open

- **Found by:** a model testing restarts after five lost disks.
- **Symptom:** Two banks are down during a resharing, and the other five then lose `data/`. The ledger returns to a key epoch whose keys and backups those five have destroyed, so no payment can ever be revealed.
- **Cause:** `destroy_replaced_keys` deletes the old key as soon as five banks certify the new epoch, and `key status` then shows the resharing as complete.
- **Evidence:** Seen in 2 of 2 runs on 0.4.0. The guide now keeps the old backups until all seven banks have the new epoch, but no fix has been tried.
- **Lead:** Delete the old key only once all seven banks have the new epoch, or an operator confirms it. Three banks that lose their current keys and all backups have the same effect, which is the threshold and has no fix.
- **Test:** `tests/cases/restart_after_resharing_loses_escrow_key.sh`, expected to fail.
