# An audit during an archive outage named no cause

Status: fixed

Found by a model testing the archive and the store, on running banks. The diagnosis of unavailable history knew only gaps. For the
queries of audits and ceremonies it now names the archive, with its entries and blocks.

Test: `names_the_archived_entries_to_an_audit_during_an_outage`.
