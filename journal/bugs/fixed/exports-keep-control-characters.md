# Exports kept control characters, and offline checks did not name a test network

Status: fixed

A model testing a faulty bank's identity record found NUL and ESC in the CSV file. Exports now replace control and reordering
characters, as the command's table already did. JSON and the evidence bundle keep the exact text. Another model noticed that
`order verify` and `audit verify` did not say that a genesis is a test network. They and `audit certificate` now do.

Tests: `exports_no_control_character_of_an_identity_record` (septet-evidence) and `collects_damaged_results_again`
(tests/console/order_decisions.rs).
