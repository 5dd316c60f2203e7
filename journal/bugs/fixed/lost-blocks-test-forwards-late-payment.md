# The test of lost blocks let a killed command's payment commit

Status: fixed

**Found** by a run of all tests, in which the recovery of `ignores_uncertified_claims_and_continues_an_interrupted_recovery` sent no payment.

**Cause.** A payment goes to three banks at once. The test killed the command at the first request, and replaced the policy that drops the other two. If one of those commits, the recovery rightly has nothing to cancel.
Submitting the payment at that point gave the same failure. The failed run's requests were not kept.

**Fix.** The test's policies drop that payment until the recovery. The gateway also records a dropped request before the test can wake up and look for it. No assertion changed.
