# A backup right after the activation of rule version 2 disables all officers

Status: fixed

**Found.** A model testing the upgrade restored a backup from 20 seconds after the activation.

**Cause.** The console looked at the rule version once a minute.

**Fix.** It looks five times a second until anchors are allowed, and at each revocation.

**Test.** `anchors_revocation_right_after_activation`.
