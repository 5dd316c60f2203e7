# A failed freeze committed later

Status: fixed

A model testing the consoles filled the freeze list. The next freeze showed `failed` and could not be withdrawn, but a console
that returned later submitted it, and it committed.

Consoles stored every rejection as final. `freeze_list_full` and `unknown_court_key` now leave the order `approved`, with the
cause on its page. It is submitted again until it commits or expires, after 3 to 35 s depending on its size. Its proposer can
withdraw any order that the ledger has not accepted. At its start, a proposer revokes its failed orders that have not expired, so
that those of earlier releases stay failed.

Test: `commits_or_withdraws_an_order_after_a_temporary_refusal` (tests/console/order_decisions.rs). It uses the other temporary
cause, because a full list needs about 8 GB.
