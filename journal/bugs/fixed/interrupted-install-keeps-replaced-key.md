# A crash during a key's installation leaves a copy that outlives the key

Status: fixed

**Found.** A model testing key replacements killed a console between the write and the rename of `result.key`. A hidden temporary file still had that key after its replacement.

**Cause.** Only the destruction of a decryption key looked for such copies.

**Fix.** The installation of any key first removes the temporary copies of the key that it replaces.

**Test.** `removes_temporary_copies_of_the_replaced_key_only`.
