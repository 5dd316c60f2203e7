# Rule version 1 can commit a withdrawn order

Status: fixed

A model reading the upgrade found that version 1 has no revocations and no registry of court keys, and that a console noticed
version 2 only after up to 10 s.

Released rules cannot change, so the remedy is to activate version 2. A console now checks for it every second, which shortens the
second gap but does not close it.

**Fix.** No console [serves or submits an order before rule version 3](../../current-programs-only.md), and a proposer revokes its withdrawn orders as soon as
version 2 is active. What remains for approvals that an earlier release published is [a separate entry](../open/order-that-failed-in-release-can-commit.md).

**Test.** `refuses_console_work_and_resolutions_until_rule_version_3` (tests/console/rule_versions.rs).
