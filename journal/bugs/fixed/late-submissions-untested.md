# No test delivered a killed wallet's late submission

Status: fixed

**Found** by a model reading the history. The test gateway drops what a killed command still has in flight, which a real network
delivers. A benchmark also compared only `available` after a restore.

**Cause.** The test of expiry needs a payment that no bank has, and the change that ensured it applied to all tests.

**Fix.** The gateway keeps that guarantee. A new test delivers the held payment during each step of the next `pay` or `sync`, and
after it. It found no fault in the wallet. The benchmark compares every field that does not describe the extent of a sync.

**Test.** `pays_once_when_a_killed_command_commits_late`.
