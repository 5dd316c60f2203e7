# Searches of orders and results missed other spellings

Status: fixed

A model testing the pages found no freeze for a case number without its hyphens, and no row for a reference with an en dash or a
trailing comma. The amount `6,399.12` matched an account that starts with 639912.

Orders now also match by the rules for customers. A result's search normalizes the reference, and does not read a formatted amount
as an account.

Tests: `test_freeze_in_bulk_and_lift` and `check_result_pages` (tests/browser), and `searches_by_account_reference_and_amount`
(septet-console).
