# Before rule version 3, two consoles can credit two spellings at the same moment

Status: fixed

This remains of [a fixed bug](resumed-console-credits-other-spelling.md), which has the attempts. Each console compares its deposit with a current
ledger, but neither sees the other's while both are in flight. Only execution can decide then, and released rules cannot change.

**Fix.** No console [accepts or submits a deposit before rule version 3](../../current-programs-only.md).

**Test.** `refuses_console_work_and_resolutions_until_rule_version_3` (tests/console/rule_versions.rs).
