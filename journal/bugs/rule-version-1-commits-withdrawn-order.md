# Rule version 1 can commit a withdrawn order

Status: open

A model reading the upgrade found that version 1 has no revocations and no registry of court keys, and that a console noticed
version 2 only after up to 10 s.

Released rules cannot change, so the remedy is to activate version 2. A console now checks for it every second, which shortens the
second gap but does not close it.

Test, expected to fail: `known_issue_refuses_a_withdrawn_order_under_version_1` (septet-store).
