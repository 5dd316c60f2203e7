# A console that starts empty has another identity root secret

Status: not a bug

A model testing the console asked whether records are lost when a backup follows an empty console, or the reverse.

The secret is random on purpose: the keys alone must not decrypt registrations. Each database's backup therefore recovers only the registrations of its own history.
A restore keeps the replaced database and imports its secrets and records, so restoring one backup of each history in turn recovers everything. A record is missing only if its
database and all of that one's backups are lost, and a maker then enters it again.

Tests: `recovers_all_identities_from_backups_with_different_root_secrets` and `keeps_identities_of_replaced_database`.
