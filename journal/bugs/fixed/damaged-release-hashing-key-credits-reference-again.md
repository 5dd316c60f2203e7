# A changed bit in a hashing key of 0.2.0 passed the backup

Status: fixed

A model testing [the checksums](key-backup-saves-damaged-decryption-key.md) changed a bit in a `hashing.key` that 0.2.0 had written. `key backup` saved it, and after
a restore the console credited a reference again, because deposit ids derive from that key.

**Cause.** The file had neither a checksum nor a public half.

**Fix.** A console rewrites its hashing and anchor keys with a checksum when it starts. A bit that changed while 0.2.0 still ran goes unnoticed.

**Test.** `opens_all_data_of_the_second_release`. The tester's script showed the failure; this test was not run without the fix.
