# A wallet that has synced lost blocks misses new payments

Status: open

- **Found by:** a model testing the all-bank restart.
- **Symptom:** After five lost disks, a restart lost two payments. A third wallet had synced their blocks, and then showed 0.00 instead of 7.00 for two new payments, or 3.00 after `sync --full`. The payer of the lost ones had a wrong balance and could not pay.
- **Cause:** A wallet checks only that the height and the note count do not fall. It keeps its notes and search positions of the lost chain.
- **Fix:** None yet. A restore from the seed gave both wallets the right balance, and they could pay. Shops were not tested.
- **Left to try:** A wallet can compare its saved tree nodes with each new anchor, and restore itself if they differ. The read for that must not reveal its last sync.
- **Test:** `tests/cases/wallet_keeps_state_of_lost_blocks.sh`, expected to fail.
