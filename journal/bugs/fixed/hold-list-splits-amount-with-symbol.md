# `€1,250` holds 1.00, and `500,2027-06-30` is refused

Status: fixed

**Found.** A model testing lists of holds saw both in comma-separated files.

**Cause.** The check guessed from the next cell's leading digits, with another parser than the row's. It ignored the symbol, quotation marks and the rest of the row.

**Fix.** The row is parsed a second time with the cells joined, and is invalid exactly if that reading is valid too.

`ID,500,10` under `account,amount,priority` stays invalid, because it is also 500.10 without a priority.

**Test.** `names_the_cause_of_each_invalid_row` and `reads_a_whole_amount_that_has_one_valid_reading`. The original cases were `hold_list_splits_amount_with_symbol.sh` and `hold_list_refuses_whole_amount_in_comma_csv.sh`.
