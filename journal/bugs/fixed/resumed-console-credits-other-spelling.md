# Two consoles of one bank credited two spellings of one reference

Status: fixed

**Found.** A model testing the console paused it, credited `INV-2027-0114` on a standby, resumed it, and credited `INV 2027 0114`
there.

**Cause.** A new deposit was compared with the database alone. The two spellings have different ids, so the ledger accepted both.

**Fix.** A console compares a stored deposit with the ledger before each submission, and discards it if its reference is
used. From rule version 3, the ledger also accepts the first 16 bytes of a deposit id once, which hash the reference's letters and
digits. The console discards a refused deposit, unless it is another reference, as `12/3` is beside `1/23`. That gets a second id, whose
first bytes count the committed deposits with those letters and digits, so the ledger again accepts only one of two that race.

[Earlier rules](simultaneous-spellings-before-rule-version-3.md) lack that second check.

**Attempts.** Refusing to store a deposit without a current ledger broke `commits_interrupted_deposit_once`. An id without the
punctuation needs no new rule, but a restored console could not tell a lost `1/23` from a new `12/3`. With the count in every
id, a resumed console of 0.2.0 derived another id for the same spelling and credited it again, as a model testing the upgrade found.

**Cost.** Two status requests to each validator for a deposit, and one more key in the index. Before rule version 3, a deposit is
submitted only while the console reaches five validators.

**Tests.** `tests/cases/resumed_console_credits_other_spelling.sh`, `credits_no_other_spelling_of_a_simultaneous_deposit`,
`credits_simultaneous_references_with_the_same_digits` (tests/console/deposits.rs), `accepts_each_deposit_id_prefix_once` (septet-store).
