# A refused connection behind a relay waits for the timeout

Status: open

A wallet that connects to the banks fails after 3 s of refused connections. Behind a relay it gets status 502 instead, and retries until its timeout. A fix must end early only if two relays agree, because one can lie.
`known_issue_reports_stopped_banks_before_the_timeout` shows it. It was the end of `pays_and_receives_with_two_faulty_banks`.
