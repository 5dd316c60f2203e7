# Repeated shares took a worker beyond 4 GiB

Status: fixed

A model testing the wallet API sent 4,500 reads in which seven tables repeated the first one's long share. Decoding copied it eight times, and only
the body was counted. The decoded shares are now reserved too, before the request can wait.

Test: `tests/cases/repeated_shares_exceed_memory_budget.sh`.
