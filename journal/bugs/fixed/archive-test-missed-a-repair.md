# The archive's wallet test once saw no repair

Status: fixed

**Found.** A run of all tests at a load average of 370. `serves_and_repairs_archived_history_and_pays_without_an_archive` waited in vain for
`septet_store_history_repairs_total` at bank 2 or at the home bank. Both had passed their audits and had the right object.

**Causes.** A model forced both of these. The log does not tell which one occurred.

- `finish_repair` counted a repair only at its end. If the write timed out but took effect, or if the check of the proof failed, the object was repaired, no later
  attempt found damage, and `SeptetHistoryRepaired` never fired.
- The test was wrong. The archiver can read a segment just before the test damages it, and upload it once the test has restored the directory. That needs no repair.

**Fix.** A repair counts before its first write. The test also damages a later segment, which no step can have read for upload, and keeps all its assertions.

**Cost.** A repair whose write fails counts again when it is repeated.

**Tests.** `counts_a_repair_whose_write_times_out_but_succeeds` and `counts_a_repair_whose_proof_cannot_be_checked`. With a build that holds the
archiver between its read and its upload for the whole outage, the former wallet test fails with the same message, and the new one passes.
