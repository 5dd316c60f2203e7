# A restore drops the identity records that an empty console registered

Status: fixed

**Found.** A model testing the console's records served a customer from an empty console, restored the backup, and lost that
customer's record.

**Cause.** The empty database had drawn its own identity secret, which the restore moved away with it.

**Fix.** At its start, and before a rotation destroys their key, the console reads each `before-restore-*` database once. It takes
the secrets, the records that it lacks, and the revocations without an anchor. Deriving the secret from the result key was
rejected, because the key backup alone would then decrypt every customer's record. The first start after a restore reads the
previous accounts table once.

**Test.** `keeps_identities_of_replaced_database`.
