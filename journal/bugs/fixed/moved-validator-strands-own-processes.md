# A moved validator left its own worker in the old epoch

Status: fixed

A model testing the operator's procedures published a new validator port. The validator restarted there before its worker had fetched the change, and
the worker kept asking the address that it had read at its start.

Letting every role ask all seven validators would have needed new firewall rules. Each process now reads `bank.toml` again every two seconds, and also
asks the address that it finds there.

Test: `tests/cases/moved_validator_strands_own_processes.sh`.
