# A completed search changes after a new result key or a restore

Status: fixed

**Found.** A model testing key changes saw a search that had found an account read `no_match`, after its home bank had got a successor.

**Cause.** Both remove the result files, because shares can be collected again. An answer cannot: it comes from the bank's current records.

**Fix.** The answers are kept in `content.sqlite`, which key changes and backups include, and only missing ones are requested. A console imports those of release 0.4.0 when it starts.

**Test.** `keeps_an_answer_that_its_bank_cannot_repeat`. The original case was `person_search_result_changes_after_result_key_replacement.sh`.
