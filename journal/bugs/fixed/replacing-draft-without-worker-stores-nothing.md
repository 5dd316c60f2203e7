# Replacing a draft while the worker was down stored no correction

Status: fixed

**Found.** A model testing court orders sent a correction while the bank's worker was down. The draft was withdrawn, and the error did not say that the correction was not stored. With the
worker back, the same form was refused, and asked for a checker's withdrawal.

**Cause.** A discard needs an anchor since [it survives a restore](restore-revives-discarded-draft.md). The form accepted only an earlier order that was still a draft.

**Fix.** The error says that the correction is not stored. The form can be sent again if this correction withdrew the draft: that completes the discard, and then stores the correction.

**Cost.** A replacement still needs a worker, so that the correction is stored only once the earlier draft cannot commit.

**Test.** tests/cases/replacing_draft_without_worker_stores_nothing.sh.
