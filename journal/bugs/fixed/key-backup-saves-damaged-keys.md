# `key backup` saved a damaged key

Status: fixed

A model testing the operator's procedures flipped a bit of `result.key`. The backup succeeded, the guide then had the intact ones destroyed, and no
console backup opened.

Secret files had no checksum. A backup now requires each key file to parse, and compares the signing keys and the result key with the bank's public
ones. A changed bit in the approval key or a decryption key took [a second fix](key-backup-saves-damaged-decryption-key.md).

Test: `backs_up_no_damaged_key_and_no_temporary_copy`.
