# The console's messages misnamed storage failures

Status: fixed

A model testing damaged pages saw that most exits named only the directory, and that `restore` on a full disk called an intact backup damaged.

The conversion of SQLite's errors did not know the database. Each read and write now carries its path. `restore` makes one copy instead of three,
reports a failure of that copy as such, and separates a full or failed disk from a failed check.

Test: `rejects_other_key_and_modified_page` requires the name. The message for a full disk has no test.
