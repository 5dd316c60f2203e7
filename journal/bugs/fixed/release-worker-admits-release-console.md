# A worker of 0.2.0 admits a console of 0.2.0 under rule version 3

Status: fixed

**Found.** A model testing [the refusal of old consoles](release-console-transfers-under-rule-version-3.md) upgraded only one bank's validator, against the changelog's steps. That bank's console credited a Cyrillic reference that its upgraded standby had credited.

**Cause.** The check was in the worker, and only a validator stops at a rule version that it lacks.

**Fix.** A worker looks up each operation other than a payment at its validator before it submits it. Under version 3, the validator refuses that query unless it states that the worker has
that version, and logs the cause every 10 s. A worker repeats the query in the old form if its validator cannot decode the new one, so either can be upgraded first.
Refusing every request of an old worker was rejected: three such banks would stop all payments.

**Regression.** With that alone, an old console stored a payout whose note stayed pending, and took a standby's note for its own after the worker's upgrade. Both told a maker to pay in one of three runs.
The validator therefore also refuses an old console's lookup of a withdrawal, so that it stores no new payout.

**Cost.** The validator sees only an id, so under version 3 an old worker submits none of its bank's operations, although it stays ready and serves payments. An old console takes no new claim, and does not
start if the ledger has a payout that it lacks. It still [completes what it had stored](../open/release-console-completes-noted-payout.md), so the log line says to upgrade it first.

**Test.** The handshake [now refuses](../../current-programs-only.md) programs of that release: `refuses_an_earlier_link_version_and_logs_the_cause_once` (septet-link).
