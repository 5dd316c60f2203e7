# A frozen wallet shows held and seized money as available

Status: open

- **Found by:** a model testing holds.
- **Symptom:** After a freeze, a hold of 800.00 and a seizure of 500.00, `sync` prints 999.00 as available, and the history has no seizure. The wallet is right again after the unfreeze.
- **Cause:** A frozen account has no hold leaf (`set_held_amounts`), so the wallet learns nothing.
- **Evidence:** Seen in 2 of 2 runs on 0.4.0.
- **Lead:** Publish the amounts of a frozen account beside the tree.
- **Test:** `tests/cases/frozen_wallet_shows_seized_money_as_available.sh`, expected to fail.
