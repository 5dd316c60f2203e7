# An outdated decryption key blocked the replacement of a lost one

Status: fixed

A model testing [the check for damaged keys](key-backup-saves-damaged-decryption-key.md) lost a bank's decryption key, and restored an older one that 0.2.0 had written.
`key backup` called that file damaged, and `key propose` needs the backup.

**Cause.** Without a checksum, an outdated key looks like a damaged one. **Fix.** After `key generate`, the older decryption keys are not compared with the ledger.

**Test.** `opens_all_data_of_the_second_release`. The tester's script showed the failure; this test was not run without the fix.
