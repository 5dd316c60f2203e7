# A successor's other machines did not start

Status: fixed

A model testing the operator's procedures gave a custodian's machine the files that the guide lists. Its key was in no committee that it knew, and it
exited for good.

The check ran before the process could learn of any change. A process with an unknown key now first fetches changes from any bank, and is refused only
when none arrives for five seconds. That is also the cost for a wrong key. Before the resolution has committed, such a machine still needs
`descriptor.json`, which the guide now lists.

Test: `tests/cases/successor_role_machine_stays_stopped.sh`.
