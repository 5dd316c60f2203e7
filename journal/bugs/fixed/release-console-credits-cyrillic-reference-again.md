# A resumed console of 0.2.0 credited a Cyrillic reference again

Status: fixed

A model testing the upgrade paused a console of 0.2.0, credited `СЧЕТ-1` on a standby with this version, and credited it again on the resumed one.

**Cause.** This version folded look-alike letters of other scripts before it hashed a reference, so the two consoles derived different ids.

**Fix.** The id is that of 0.2.0 until rule version 3, which all banks must have upgraded for. Until then, a console that has lost a deposit recognizes
its reference only in the same script, as 0.2.0 does.

A console of 0.2.0 that resumed after the activation still [credited it again](release-console-transfers-under-rule-version-3.md).

**Test.** The handshake [now refuses](../../current-programs-only.md) programs of that release: `refuses_an_earlier_link_version_and_logs_the_cause_once` (septet-link).
