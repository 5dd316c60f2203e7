# An unfreeze overtook a queued freeze

Status: fixed

A model testing the execution rules replaced a freeze by a wider one. The wider freeze waited in the queue, the later unfreeze of
the first one committed at once, and the account paid out in between.

`FreezeState::check_action` sequenced the unfreeze of an active freeze without looking at the queue. From rule version 3 it queues
an unfreeze if a queued freeze names one of its accounts. The cost: that unfreeze waits with the freeze, for at most 24 s. Other
unfreezes do not wait.

Test: `keeps_an_account_frozen_between_an_unfreeze_and_an_earlier_queued_freeze` (septet-store), which also shows the gap under
version 2.
