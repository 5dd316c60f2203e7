# A copy of a running store did not open if its certificate was newer than its log

Status: fixed

- **Found by:** a model reading the store's code.
- **Symptom:** A copy that had read `log.N` before `certificate` failed with `its last valid block is 2, but block 3 was synced`. The error advised removing the directory, which after five lost disks can be the last copy of the ledger.
- **Cause:** A log that ends below the certificate counted as damaged, even if all its frames were intact.
- **Fix:** If the log ends at a frame's boundary or within the next block's frame, the store removes the certificates above it and opens with a warning, as an older copy would. A damaged frame is still corruption, also if its size field points beyond the log's end. The error for corruption now says to keep a copy.
- **Limit:** A file-by-file copy can also have a `manifest` that is newer than its arrays, or lack runs that were merged meanwhile. Those cannot be derived again once the log is archived, so the guide now asks for a file-system snapshot or a stopped validator.
- **Cost:** A log that has lost its synced tail no longer stops the validator. It gets those blocks from its peers.
- **Test:** `opens_a_copy_whose_log_is_older_than_its_certificates` and `keeps_the_durable_certificate_of_a_copy_whose_log_has_its_block` failed without the fix. `tells_a_damaged_certified_frame_from_the_end_of_the_log` covers damage.
