# A withdrawal's claim is sealed to a replaced result key

Status: open

**Found** by a model reading the journal. The books opened each claim with the installed result key alone, and stored a failure as no claim.

**Fixed part.** They now try the staged keys too, which covers a withdrawal between the replacement and the console's restart. The tests of `books/journal.rs` open their claims with the second of two keys.

**What remains.** Installing a key deletes the former one, so that a stolen key decrypts nothing new. A claim that is sealed to it and read later stays unreadable. The withdrawal is still listed, and the customer's claim pays it.
