# Deposits that a console of 0.2.0 stored under rule version 3 keep their old ids

Status: fixed

**Found.** A model testing [the refusal of old consoles](release-console-transfers-under-rule-version-3.md) entered eight references at one, and again in look-alike letters. After its upgrade, most were credited in both spellings.

**Cause.** The stored deposits were submitted at once, and each was compared only with committed ones. Their ids are those of 0.2.0, which the ledger cannot relate.

**Fix.** A stored deposit is not submitted while an older one with its reference is pending, and is discarded when that one commits. The order comes from the rows, so it holds
after a timeout or a restart, which a lock would not. A deposit with an old id is also compared with a current ledger, as under rule version 2. New ids would be unsafe if the old bytes were ever sent.

**Cost.** Two more reads of the database for each attempt.

**Test.** `credits_only_the_first_spelling_that_release_0_2_0_stored`.
