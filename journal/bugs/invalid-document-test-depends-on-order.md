# A test of invalid orders depended on the order of downloads

Status: fixed

A model running the console's tests saw `ignores_invalid_orders_and_statements` fail in one of two runs. All of its orders named one document. Since
[documents are shared](shared-document-exhausts-peer-quota.md), a console that had the true one from another order rightly accepted the order whose
copy was false.

That order now names a hash that no other has, so its document is always downloaded and refused. No assertion changed.
