# A wrong method gets no JSON error

Status: fixed

**Found.** A model testing the console's records sent `GET /deposits`, and a reference whose sequence exceeds 63 bits.

**Cause.** The router had no fallback for methods, and SQLite has no unsigned integers.

**Fix.** The first gets 405 with `invalid_input`, and the second `not_found`.

**Test.** `answers_wrong_method_and_huge_sequence_with_listed_codes`.
