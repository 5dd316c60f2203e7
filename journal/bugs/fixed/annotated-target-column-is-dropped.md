# Accounts in a second column dropped out of an order

Status: fixed

Models testing the command and the browser gave a list a second headed column whose cells were `ID (joint)`, `ID / ID`, `also holds ID` or mistyped
ids. The preview mentioned none of them, and five banks froze half of the accounts.

A column became a candidate only if one cell parsed, and other headed columns were presumed to hold other identifiers.

Calling every long code invalid would have refused any list with a column of IBANs. A format now has a second, narrower test for a target of its own
kind anywhere in a text. Such a cell is invalid, unless the maker has named another column. Every other column with similar codes gets one line among
the skipped rows. A note that mentions an account therefore now needs a decision, where an earlier test required silence; that input moved to the test
of reported cells.

Tests: `reports_every_target_in_a_second_column`, `reports_each_column_that_is_left_out`, and the property test
`takes_or_reports_each_id_and_never_both` over generated workbooks.
