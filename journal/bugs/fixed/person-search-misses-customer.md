# Banks sign "no match" for a customer in another spelling

Status: fixed

**Found.** A model testing the console missed `Anna Maria Müller` with an unlisted title, `Đorđe Đoković` and `김민준` in their passports' spellings, and a company whose legal form was written out. A review added Arabic names.

**Cause.** One name had to contain every word of the other, in one transliteration.

**Fix.** With the same date of birth, two similar parts make a [possible match](../../person-search.md#certain-and-possible-matches), as does one between two scripts or one that is a whole name. Parts are similar by their consonants, a typing error or a short form. Legal forms are left out.

**Test.** `takes_a_similar_name_for_a_possible_match` and `is_certain_of_whole_equal_words`. The original case was `person_search_misses_customer.sh`.
