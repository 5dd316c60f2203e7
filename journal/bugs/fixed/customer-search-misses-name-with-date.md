# A search by name and date finds nothing

Status: fixed

**Found.** A model testing the console's records searched for `Sample 31 January 1990`. `Yamada` and `Sharma` missed their own
scripts' spellings too.

**Cause.** A date or an amount had to be one word or the whole text. Marks were dropped before transliteration, although they
change the sound of kana and of India's scripts.

**Fix.** Every run of up to four words is tried as a date, and of up to two as an amount. Those scripts get a second spelling.
Orders, requests and the audit log use the same pattern. Scripts that omit vowels, such as Arabic, still match only their own
spelling or their consonants.

**Test.** `matches_same_identities_in_memory_and_in_index` and `completes_each_interrupted_payout_once`.
