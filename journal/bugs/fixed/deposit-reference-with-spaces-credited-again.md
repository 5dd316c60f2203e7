# A reference is credited again with spaces for its hyphens

Status: fixed

**Found.** A model testing the console's records credited `INV-2027-0114` and then `INV 2027 0114`.

**Cause.** The key kept punctuation between digits and dropped spaces. No single key can work: `RF18 5390` must equal `RF185390`,
`1 23` must equal `1/23`, and `1/23` must differ from `12/3`.

**Fix.** The console fetches the deposits with the same letters and digits, and compares pairs. Two references differ only if each
has punctuation where the other has no separator. For a deposit that only the ledger has, it finds the punctuation by trying up to
4,096 spellings against the id, and refuses if none fits. As a cost, `123` is now refused after `1/23`.

**Test.** `refuses_reference_with_other_separators`, and `check_later_deposit` after each kind of restore.
