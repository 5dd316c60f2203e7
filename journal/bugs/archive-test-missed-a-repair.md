# The archive's wallet test once saw no repair

Status: open

At a load average of 370, `serves_and_repairs_archived_history_and_pays_without_an_archive` waited in vain for `septet_store_history_repairs_total` at bank 2 or at the
home bank. Both had passed their audits and had the right object. The test passed when it ran alone.

A model read the code and found two possible causes, and has confirmed neither:

- The archiver read and verified a segment just before the test damaged it, and uploaded it after the test had restored the directory. No repair is needed then, so the test would be wrong.
- `finish_repair` stored the object, failed in `check_proof`, and so skipped the counter.

No test reproduces it.
