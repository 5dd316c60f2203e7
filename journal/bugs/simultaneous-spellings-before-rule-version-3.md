# Before rule version 3, two consoles can credit two spellings at the same moment

Status: open

This remains of [a fixed bug](resumed-console-credits-other-spelling.md), which has the attempts. Each console compares its deposit with a current
ledger, but neither sees the other's while both are in flight. Only execution can decide then, and released rules cannot change.

Test, expected to fail: `known_issue_credits_no_other_spelling_of_a_simultaneous_deposit_under_rule_version_2` (tests/console/deposits.rs).
