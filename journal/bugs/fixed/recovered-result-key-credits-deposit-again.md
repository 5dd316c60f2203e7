# Recovering a lost result key credited a reference again

Status: fixed

**Found.** A model testing the console replaced a lost result key, made a deposit on the empty console, and then restored the old
key and database. The same reference was credited again.

**Cause.** The empty console derived deposit ids from the new result key. The restored one derived them from the old key, and
tried no other.

**Fix.** References and revocations are looked up under the hashing key of every result key that the console has had, and a
rotation saves them as `hashing-<id>.key`. If any result key is missing, a deposit with the terms of a recovered one from before
the newest key needs a confirmation. The console had assumed that only the oldest keys can be missing.

**Test.** `tests/cases/recovered_result_key_credits_deposit_again.sh`.
