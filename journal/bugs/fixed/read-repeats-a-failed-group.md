# A read asked the same lying bank until its timeout

Status: fixed

**Found** by a run of all tests on a saturated machine. In `pays_and_receives_with_two_faulty_banks`, a sync failed for 300 s with "a row is not under its table's root".

**Cause.** After a false answer, the wallet selects three banks that no failure implicates. A slow or unavailable bank is never implicated, so it is selected again, and the next bank in order replaces it.
If that one lies, a known group fails again, and the selection does not change.

Two lying banks with one slow or unavailable bank did not show it in 146 syncs. With two such banks, the fifth and the seventh sync failed with that error. The requests of the first failure were not kept, so it may have had another cause.

**Fix.** When a known group fails again, the wallet shuffles its order of the banks before it selects. That does not depend on the rows. With it, 308 such syncs succeeded.

**Cost.** After that failure, the wallet forgets which banks were fast.

**Test.** `syncs_with_two_lying_banks_and_two_unavailable_ones`. The order of banks is random, so it runs 30 syncs.
