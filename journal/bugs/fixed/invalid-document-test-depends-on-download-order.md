# The test of an altered document depended on the order of downloads

Status: fixed

A model running the console suite saw `ignores_invalid_orders_and_statements` (tests/console/byzantine.rs) fail once: a console listed
the order whose document the mock alters. That order had the same document hash as the mock's valid orders. A console that has stored one
of those first has the true document, requests no other, and is right to accept the order.

The order now has a unique document hash, so the altered document is always downloaded. The assertions are unchanged.
