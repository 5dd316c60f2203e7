# A certificate that a restart under 0.3.0 lost halts upgraded validators

Status: open

- **Found by:** a model reading the [restart links](../../restart-link-review.md). It was not reproduced.
- **Symptom:** A restart under version 0.3.0 or earlier lost certified blocks, and the committee has not changed since. A bank that shows its peers a certificate of such a block halts each one that still has that height in its store.
- **Cause:** That restart has no link, so the certificate verifies, and it differs from the validator's own checkpoint. Version 0.3.0 ignored it, and with it every real fork after a restart.
- **Why no fix exists:** The loss needs five lost disks, which is beyond two faulty banks. The certificate cannot be told from that of a fork.
- **Workaround:** Replace any bank's key before the upgrade. Validators refuse the certificates of an ended epoch.
- **Test:** None, because it needs the earlier programs. `halts_at_a_fork_within_the_epoch_of_a_restart` requires the halt for the same input.
