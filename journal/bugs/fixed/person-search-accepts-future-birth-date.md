# A search accepts a date of birth in the future

Status: fixed

**Found.** A model testing the console entered 2065 for 1965, and seven banks signed "no match".

**Cause.** The date was only parsed.

**Fix.** The proposing console refuses it. Other consoles do not, because they must accept earlier orders.

**Test.** `refuses_text_that_it_cannot_search_for`. The original case was `person_search_accepts_future_birth_date.sh`.
