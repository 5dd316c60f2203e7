# Decisions from release 0.1.0 were not recovered

Status: fixed

A model testing the upgrade removed a console's disk afterwards. Its orders and decisions from release 0.1.0 did not return.

Peers stored a copy to relay only for a new statement, and the migration had none for old ones. An upgraded console now reads each
feed again, because its cursor names no key, and stores every copy that it lacks.

Test: `recovers_decisions_from_before_a_console_key_replacement_and_before_relays` (tests/console/order_decisions.rs).
