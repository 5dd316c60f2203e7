# The ledger accepts a deposit id of rule version 1 once more

Status: fixed in the console; execution is unchanged

A model reading the upgrade found that rule version 1 does not index deposit ids. After the activation of version 2, a second
deposit with such an id and another amount or account is accepted once. The bank itself must sign it, and it counts against the
bank's limit. An identical deposit is a duplicate under every version.

Rule version 3 does not close this. The index is part of certified snapshots, so old blocks cannot add keys when they are
replayed. Adding them at the activation needs every old deposit, which a bank that started from a snapshot, or whose archive is
down, does not have at that block. Its index would then differ, and the ledger would fork.

The harm was that a console could credit one reference twice. It compares each deposit with all of its bank's deposits before it submits
it, which left only a deposit that was in flight when the first one committed. A console now serves only from rule version 3, and first
reads its bank's actions up to that point, so it knows every deposit of version 1 before it signs any. A bank that signs without its
console could as well use a new id, so a refusal of the old one would protect nothing.

Tests: `submits_no_stored_deposit_that_repeats_one_of_release_0_1_0`, and `indexes_a_deposit_id_of_version_1_at_its_next_use` (septet-store).
