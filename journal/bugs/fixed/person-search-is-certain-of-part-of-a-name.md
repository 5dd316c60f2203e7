# Two words of a longer name are a certain match

Status: fixed

**Found.** A model reviewing the fixes to searches looked for `Maria Garcia`. The customer `Jose Maria Garcia Lopez` was the one matching person, whom `--accounts-of` would freeze.

**Cause.** The rule that allows a missing middle name allowed any missing word.

**Fix.** The shorter name must have the first and the last word of the longer one. A family name before a comma, or before a passport's `<<`, counts as the end. Any other part of a name is a possible match.

**Cost.** An order that omits a second family name, and has no identity number, needs an identify order. The test's `Maria-Anna Müller-Schmidt` is now a possible match of `Anna Maria Müller`.

**Test.** `takes_a_similar_name_for_a_possible_match` and `is_certain_of_whole_equal_words`.
