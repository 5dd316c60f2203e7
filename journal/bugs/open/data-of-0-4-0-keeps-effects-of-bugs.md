# Data of 0.4.0 keeps some effects of its fixed bugs

Status: open

- **Found by:** the models that fixed and reviewed those bugs.
- **Symptom:**
  - A payout between a console's last file and a standby's file [goes into the next file](../fixed/upgrade-pays-old-gaps-unchecked.md), even if the bank has paid it in another way.
  - A transfer that a shop of 0.4.0 has reported as failed [has no marker](../fixed/restored-shop-pays-failed-transfer.md), so an older copy can still pay it.
  - A payment that a shop has [stored without its request](../fixed/upgraded-shop-misses-earlier-request.md) stays so, and a wallet keeps [a false warning of lost messages](../fixed/false-report-of-lost-messages.md).
  - A statement's bundle [keeps its tracing keys](../fixed/bundle-has-tracing-keys.md).
- **Cause:** That release did not store what each fix needs, and a written bundle cannot be changed.
- **Evidence:** Only read, and not reproduced.
- **Test:** None.
