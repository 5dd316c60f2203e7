# Banks sign "no match" for a family name that is also a particle

Status: fixed

**Found.** A model reviewing the fixes to searches missed the customer `Amit Kumar Das` with `Amit Das`, and `Le Van Minh` with `Minh Le`. No release had this bug.

**Cause.** `das`, `le` and `do` counted only as particles, and `Sá` as a legal form, so one part of the name was left.

**Fix.** A particle at either end of a name is a part of it. A name all of whose words are in the other is always at least a possible match.

**Cost.** `de Vries, Jan` is a possible match of `de Jong, Jan` with the same date of birth.

**Test.** `takes_a_similar_name_for_a_possible_match`.
