# The ledger accepts a deposit id of rule version 1 once more

Status: open

A model reading the upgrade found that rule version 1 does not index deposit ids. After the activation of version 2, a second
deposit with such an id and another amount or account is accepted once. The bank itself must sign it, and it counts against the
bank's limit. An identical deposit is a duplicate under every version.

Rule version 3 does not close this. The index is part of certified snapshots, so old blocks cannot add keys when they are
replayed. Adding them at the activation needs every old deposit, which a bank that started from a snapshot, or whose archive is
down, does not have at that block. Its index would then differ, and the ledger would fork.

A console refuses what execution cannot: before each submission it compares a deposit with all of its bank's deposits on a current
ledger (`submits_no_stored_deposit_that_repeats_one_of_rule_version_1`). That leaves a deposit that is in flight when the first one
commits, and a bank that signs without its console. Such a bank could as well use a new id, and its own worker would check nothing.

Test, expected to fail: `known_issue_refuses_a_deposit_id_of_version_1` (septet-store).
