# A wallet of 0.1.0 that synced after a committee change is unusable after its upgrade

Status: fixed

- **Found by:** a model testing upgrades.
- **Symptom:** After the banks had replaced a key, a wallet of 0.1.0 still synced. Once upgraded, it failed every read with "the checkpoint is outdated".
- **Cause:** A checkpoint encodes its committee epoch above the 48 bits of its height. Version 0.1.0 stored both as the height, and each conversion of the file kept that value as the lowest acceptable one.
- **Fix:** The conversions from formats 2 and 3 clear the epoch.
- **Cost:** None.
- **Test:** `removes_the_committee_epoch_from_the_height` in `septet-wallet`.
