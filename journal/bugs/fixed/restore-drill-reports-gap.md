# A restore drill makes the production log report a gap

Status: not a bug

**Found.** A model reading the code suspected a false report.

**Cause.** A second console that starts with the bank's keys commits anchors of another log.

**Decision.** The report is right. That console can credit and pay as the bank, its entries are missing from the production log,
and nothing distinguishes it from a standby or a thief. The production console relies on those anchors to avoid a second payout.
The operator's guide now says how to rehearse without starting a console.

**Test.** `repeats_nothing_that_standby_console_did` shows why the anchors must count.
