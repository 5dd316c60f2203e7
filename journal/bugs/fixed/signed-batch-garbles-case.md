# A CSV file in a code page garbles case numbers

Status: fixed

**Found.** A model testing lists of holds saw `ИД 101/2027` signed as `ÈÄ 101/2027`.

**Cause.** The encoding is a guess, for which ids and amounts give too little text.

**Fix.** In a guessed encoding, a case outside ASCII is ambiguous unless it equals the order's.

**Test.** `reports_a_case_in_a_guessed_encoding`. The original case was `signed_batch_garbles_case_of_legacy_csv.sh`.
