# A test of paying once showed two payments

Status: refuted for the wallet, and fixed in the harness

**Found** by CI, once. The cause was only inferred, and only that test was changed.

**Symptom.** `keeps_the_id_of_a_request_that_is_pending` kills a `pay`, kills a second one that gives the pending request an id, and then pays a reissued request under that id. It saw two payments.

**Cause.** The test harness. We ran that sequence 16 times on the unchanged wallet, and compared the submissions at which the two commands were killed. In 2 runs they were the same bytes, the second command was killed after 0.65 and 0.87 ms, before it could have opened the wallet, and there were two payments. In the other 14 it ran for at least 169 ms, and there was one. A payment goes to three banks, and `interrupt_command` took a late request of the first command for one of the second. The wallet had never been given the id, so the second payment was right.

**Fix.** `interrupt_command` drops the submissions of the commands that it has killed, for every test. The test has its original form again. `frees_the_alias_of_an_expired_payment` had the same race, and now asserts that its alias exists.

**Test.** `pays_no_reissued_request_after_a_killed_command_has_named_the_pending_one` kills the second command at 12 points after its first step, and lets the killed submissions commit at 12 points of the third. It passed before any change to the wallet.
