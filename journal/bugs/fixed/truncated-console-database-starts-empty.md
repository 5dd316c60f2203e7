# An emptied database was replaced by a new one

Status: fixed

A model testing the console's records truncated `records.sqlite` to nothing, and the console became ready without its customers.

We created a database as an empty file, so an empty file could not be refused. A new database now appears with its first page. An empty file stops the
console or the shop, and so does one of the console's two files missing while the other has a schema.

Test: `refuses_an_emptied_or_missing_database`.
