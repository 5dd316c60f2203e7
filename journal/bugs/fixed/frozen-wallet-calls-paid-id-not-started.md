# A frozen wallet denied a paid id

Status: fixed

**Found** by a model testing the fixes. With another payment pending, the repeated command failed with `account_frozen`.

**Cause.** The other payment's error preceded the check of this one.

**Fix.** A freeze is no error if all instructions are paid.

**Test.** `reports_a_paid_id_while_a_freeze_holds_another_payment`.
