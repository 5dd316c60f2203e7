# Before rule version 3, a bank that lacks a freeze's approvals can sign a lift first

Status: fixed

This remains of [a fixed bug](lift-overtakes-approved-freeze.md), as a model testing that fix noted. Until all banks have upgraded, a console cannot ask
its peers for the ends of their feeds. Counting each peer of 0.2.0 as an approver would refuse every lift at the first upgraded banks. Under rule versions
1 and 2, it therefore waits only for the freezes whose five approvals it has. A console of 0.2.0 waits for none.

**Fix.** No console [serves before rule version 3](../../current-programs-only.md), and consoles of 0.2.0 are refused at the handshake.

**Test.** `refuses_console_work_and_resolutions_until_rule_version_3` (tests/console/rule_versions.rs).
