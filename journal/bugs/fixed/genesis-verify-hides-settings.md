# `genesis verify` did not show edited settings

Status: fixed

A model testing the operator's procedures changed the freeze interval, the clock skew and the rule version in a genesis. All banks had the same
fingerprint, and nothing showed the edits.

The command now prints them, and its JSON has the whole genesis. We did not refuse other values, because a consortium may have chosen them.

Test: `tests/cases/genesis_verify_hides_settings.sh`.
