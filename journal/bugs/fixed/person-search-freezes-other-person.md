# A search for a person discloses and freezes another

Status: fixed

**Found.** A model testing the console searched for `Anna Lindqvist`. The result was the customer `Li An`, and `--accounts-of` froze her. `Ann Berg` also found `Anna Berger`.

**Cause.** Names were compared with the pattern of the search fields, in both directions: words matched by their start, two words could match one, and ideographs matched by their transliteration.

**Fix.** Only whole, equal words, each used once, are certain. Anything weaker is a [possible match](../../person-search.md#certain-and-possible-matches), which has no record, is not selected, and stops `--accounts-of`. An answer for a court leaves after a multiple of 2 s, so that its collector cannot count matches by its duration.

**Cost.** A court's package takes 2 s longer. A possible match needs an identify order.

**Test.** The tests of `matching/names.rs`, `lists_a_possible_match_without_its_record`, and the browser test `test_selects_no_possible_match`. The original case was `person_search_freezes_other_person.sh`.
