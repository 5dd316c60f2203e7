# Payments of earlier versions do not name what they paid

Status: open

**Found** by a model fixing the wallet. By reading, three wrong results remain. A request that 0.1.0 paid under `--id` is paid
again with a reissued request, if the wallet was restored from its seed or converted by 0.2.0. A refund that 0.2.0 paid after a
backup does not count toward its sale in that backup. A payer with 0.2.0 or earlier is attributed to an old copy's request with
the same tag, which in a shop takes a freeze and an equal amount and memo.

**Cause.** Those versions wrote neither the id, nor the sale, nor a fingerprint of the request.

**Attempts.** The data does not exist: such a change record equals that of an unrelated payment. The remaining choice is to refuse
every payment that resembles an earlier one, which would stop each regular payroll after a restore. That was accepted only for
[files of 0.1.0](release-payroll-row-paid-again-after-upgrade.md).

**Test.** `known_issue_recognizes_a_restored_payment_of_version_0_1_0` and
`known_issue_counts_a_refund_of_version_0_2_0_that_the_database_lacks`.
