# Only the first row gets a merged expiry or priority

Status: fixed

**Found.** A model testing lists of holds merged both over two rows. The second hold never expired.

**Cause.** A merge leaves the other cells empty, and an empty cell means the default.

**Fix.** Each row gets the merged value of an optional column, in payrolls too. A merged amount can mean each row or their sum, so the further rows stay invalid. This changes a list's rows, so [batches have a new version](../../list-versions.md).

**Test.** `gives_a_merged_term_to_each_row_but_no_merged_amount`. The original case was `hold_list_drops_merged_expiry_and_priority.sh`.
