# Lists of holds refuse ordinary names, columns and exports

Status: fixed

**Found.** A model testing lists of holds could not sign `Nur Testperson`, `Sample (Holding) AG`, a postal `address` beside `account`, the priority `10.0`, `null` in JSON or an offset after a space.

**Cause.** The rules for remarks, aliases and values were too narrow.

**Fix.** They accept these. `address` is the account only if no other heading is.

**Test.** `reports_no_plain_value_of_a_descriptive_column`, `refuses_an_ambiguous_batch` and `reads_the_same_row_from_each_format`. The original cases were `hold_list_refuses_ordinary_debtor_names.sh` and `hold_list_refuses_postal_address_column.sh`.
