# A refused connection behind a relay waits for the timeout

Status: fixed

A wallet that connects to the banks fails after 3 s of refused connections. Behind a relay it got status 502 instead, and retried until its timeout. A relay now uses the code `gateway_unreachable` only if it cannot connect,
and the wallet counts that as a refused connection if two relays agree, because one can lie. While only one relay works, the wallet still waits for its timeout. `reports_stopped_banks_before_the_timeout` is the test.
