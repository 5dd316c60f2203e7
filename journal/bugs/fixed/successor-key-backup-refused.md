# A successor could not restore its key backup

Status: fixed

A model testing the operator's procedures lost a successor's secrets while its resolution collected approvals. `key restore` accepted only keys that a
committee lists, and now also accepts those of `descriptor.json`.

Test: `tests/cases/successor_key_backup_refused.sh`.
