# A payment that failed with `account_frozen` committed later

Status: fixed

**Found** by a model testing court orders. A freeze fell between the proof and its submission. After the unfreeze, `sync` paid it.

**Cause.** The error of the second attempt hid that the first was saved.

**Fix.** Any error while an instruction is saved becomes `pending`, in one place; a storage failure keeps its code and says so.
Cancelling the attempt was rejected, because a bank may hold it, and only its expiry or a conflicting payment shows that it cannot
commit.

**Test.** `proves_again_after_a_freeze_unless_frozen`, `names_a_committed_payment_whose_certificate_is_unavailable` and
`matches_a_model_through_random_faults`.
