# A `refund.failed` webhook could follow `refund.paid`

Status: fixed

**Found** by a model reading the journal.

**Symptom.** A till that takes the last event would refund again by other means.

**Cause.** A failure that was in flight ran beside the later event. An old copy also sent its undelivered failures before it knew that the refund was paid since.

**Fix.** The events of one transfer are sent one at a time, and failures wait for the first sync. A receiver that goes on processing a request after its timeout of 15 s must still order that itself.

**Test.** `sends_no_failure_of_a_transfer_beside_a_later_event_or_while_failures_are_held`.
