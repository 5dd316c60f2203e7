# A restore forgets a name that was given during a freeze

Status: fixed unless the account is frozen

A paid request that is repeated with a new `--id` gets that id as an alias. The wallet reported the payment first and recorded the alias afterwards, so a loss in between forgot it. The report now waits for that operation.
`reports_a_second_name_of_a_paid_request_only_when_a_restore_knows_it` is the test.

A frozen account can make no operation with a record, except a sweep, which needs a note and a larger proving key. The only alternative to reporting the payment at once is to hide for the whole freeze that the request is paid, which invites a
second payment by other means. `known_issue_restore_knows_a_name_that_was_given_during_a_freeze` shows what remains.
