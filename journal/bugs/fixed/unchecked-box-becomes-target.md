# An account with an empty check box became a target

Status: fixed

A model testing the fixes marked two accounts with `■` and `□`, and both were valid. Our [wider set of
bullets](common-bullets-invalidate-target-list.md) had taken the whole block of geometric shapes. It is now a list of single characters, without empty
boxes or large empty circles.

Test: `reports_invalid_cell_beside_valid_items`.
