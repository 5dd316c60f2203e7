# A lost `committees.bin` did not come back

Status: fixed

A model testing the operator's procedures deleted the file at a bank that had replaced a key. Commands showed epoch 0, and the next start refused the
key.

A running process now writes the file again from memory, and a starting one [fetches the changes](successor-role-machine-stays-stopped.md) before it
refuses its key.

Test: `tests/cases/lost_committees_file_not_fetched.sh`.
