# A moved validator can be the only holder of a committee change

Status: open

A model reading the committee code found that processes poll for a change at the addresses of the old epoch. With two banks down, each of the
other five needs all five signatures of the epoch's last checkpoint. If the moving validator restarts before its own signature is delivered,
it alone has the change, at an address that nobody polls, and the ledger halts. That race was not reproduced.

The moved validator would have to push the change to its peers, which needs a new unauthenticated message. This was not attempted.
Workaround: the other banks put the new address into their `[[member]]` table, which a running process reads every two seconds.

Test: `tests/cases/moved_validator_alone_holds_change.sh`, expected to fail. It stops the other holders instead of losing the signature,
and also checks the workaround.
