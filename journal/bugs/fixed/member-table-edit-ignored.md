# Edits of a `[[member]]` table were ignored

Status: fixed

A model testing the operator's procedures moved a worker by editing every `bank.toml`, after that bank had once published its addresses. The published
ones silently won.

A table could not be told from an outdated one. We considered a second file that remembers the overridden tables, but a rebuild would lose it. A
member now writes each published change into `bank.toml` once, with its `committee_epoch` and with the file's comments kept, so the file shows what is
used and a later edit applies.

Test: `tests/cases/member_table_edit_ignored.sh`.
