# A receipt of 0.1.0 from after a committee change needs a current `network.json`

Status: not a bug

**Found** by a model testing upgrades. With the founding `network.json`, `verify-receipt` refuses such a receipt: "the checkpoint is of committee epoch 1, but the known committee is that of epoch 0".

**Cause.** Version 0.1.0 knows no committee changes, so its receipt does not include them. An offline verifier cannot know that epoch's keys, and must not accept the founding ones, which may have been replaced after a theft.
The changelog says to upgrade wallets before the first change.

**Checked.** On seven upgraded banks, a receipt that 0.1.0 wrote after a change was valid once `committee export --network` had updated the verifier's file.
