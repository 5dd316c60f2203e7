# A result's selection gained or lost accounts

Status: fixed

A model testing the pages found three faults. Enter selected every account, because that was the form's first button. After a
change in a second tab, "Freeze selected" took an account that the page did not show, because only counts were compared. After a
restart, a lost response or another tab's change, each save was refused silently.

The first button now keeps the selection. A page sends the state of all its accounts, so a save can be repeated and is always
stored. It also sends a hash of the selection that it showed. If the other pages differ from that, no order starts, and the page
warns at once, as it does when a save fails.

Test: `check_selection_conflicts` in tests/browser/test_orders.py.
