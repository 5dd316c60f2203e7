# An identity number in another script avoids `frozen_owner`

Status: fixed

**Found.** Models testing the commands and the pages registered a frozen customer again with Arabic-Indic digits, and with Greek
letters.

**Cause.** Unicode normalization equates neither with ASCII.

**Fix.** The key maps all digits, and the Greek and Cyrillic letters that look Latin. Deposit references follow the same rule. A
transliteration cannot be the key, because it merges different Greek letters and so different people. It counts only together with
the date of birth.

**Test.** `recognizes_customer_in_every_spelling`, `equates_scripts_of_identity_number`, and `test_freeze_of_one_person` in the
browser.
