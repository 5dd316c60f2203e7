# An equal identity number outweighs another name and date of birth

Status: fixed

**Found.** A model testing the console froze a stranger who shared only the number `N/A`, or `HRB 12345`, with the order.

**Cause.** An equal number was a match whatever the other details said, and any text was a number.

**Fix.** A detail that contradicts another leaves a possible match. Placeholders are no number, also for the accounts of one owner, and a search for nothing but a placeholder is refused.

**Rejected.** Taking every text without a digit for a placeholder: some documents have only letters.

**Test.** `is_certain_only_without_a_contradicting_detail`, `takes_a_placeholder_for_no_number` and `lists_a_possible_match_without_its_record`. The original case was `person_search_freezes_stranger_with_equal_number.sh`.
