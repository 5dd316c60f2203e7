# A successor followed historical addresses

Status: fixed

A model testing the operator's procedures let six banks publish addresses and later move. A successor applied one change after another, and after the
sixth it knew no working address.

A validator now asks the addresses in `bank.toml` as well as the published ones, and that file is not rewritten until the bank is a member.

Test: `tests/cases/successor_follows_outdated_addresses.sh`.
