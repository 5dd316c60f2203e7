# A restore forgets a name that was given during a freeze

Status: fixed, unless the account is frozen and the other copy does not get its snapshot

A paid request that is repeated with a new `--id` gets that id as an alias. The wallet reported the payment first and recorded the alias afterwards, so a loss in between forgot it. The report now waits for that operation.
`reports_a_second_name_of_a_paid_request_only_when_a_restore_knows_it` is the test.

A frozen account can make no operation with a record, except a sweep, which needs a note and a larger proving key. So the wallet puts its unrecorded aliases in its mailbox snapshot, and tries to store that before
it reports the payment. A copy that merges the snapshot scans, and then records the aliases. It drops one whose payment a restart has lost, since the ledger would otherwise refuse that name for ever.
`restores_an_id_that_a_paid_request_got_during_a_freeze` is the test.

Two cases remain: no host has the snapshot, or an old copy pays without reading its mailbox. No fix exists even if all banks are honest. The ledger is the only store that a copy must consult in order to pay, a freeze exists to stop the account's
operations there, and a copy that has neither the ledger's record nor the snapshot sees exactly what it would see if the name had never been given. In that case it must pay. The only alternative is to hide for the whole freeze that the request is
paid, which invites a second payment by other means. `known_issue_restore_knows_a_name_that_was_given_during_a_freeze` shows what remains.
