# The upgrade from 0.3.0 disrupts programs of the other version

Status: open

- **Found by:** models testing the upgrade to 0.4.0.
- **Symptom:**
  - After the first hold on any account, `sync` of a 0.3.0 wallet fails with "the banks are unavailable", because it cannot decode a held account's entry. Its upgrade finds all money (`first_hold_stops_sync_of_earlier_wallets`).
  - Against a console that still runs 0.3.0, the new `septet` cannot enter or show an order, and `pay-out` and `approve` take effect but report a failure, because new fields have no defaults (`new_command_fails_against_running_previous_console`).
  - The upgrade's restart makes every open payout uncertain.
- **Evidence:** The first two were each seen in 3 of 3 runs on 0.4.0, and the third once.
- **Lead:** Give new fields defaults, and answer the earlier status query without a freeze update.
- **Test:** None, since both cases need the programs of 0.3.0.
