# A remark in the form of a name goes unnoticed

Status: fixed for cell comments and for remarks that differ from a name, and open for the rest

- **Symptom:** A row was frozen or paid although its `Name` cell, or a comment on a cell, said "released" or "do not pay".
- **Fix:** Every comment of a displayed sheet makes a file ambiguous. So does a descriptive cell with the punctuation of a remark, with a known word that cancels or limits, or with a lowercase word in a capitalized name.
  A false alarm costs one confirmation.
- **Why no fix exists for the rest:** `John Doe Acquitted` and `John Doe Whitted` have the same form, and a name can be any word of any language. Only a confirmation of every file with names would catch the first, and a clean file must need no new step.
- **Tests:** `reports_a_remark_in_a_descriptive_column`, `reports_no_plain_value_of_a_descriptive_column`, `reports_each_comment_of_a_displayed_sheet` and `pays_a_file_with_a_remark_only_with_its_total`.
  Expected to fail: `known_issue_reports_a_remark_that_has_the_form_of_a_name`.
