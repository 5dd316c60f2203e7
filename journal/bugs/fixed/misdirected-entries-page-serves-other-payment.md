# A misplaced page of an array made a bank serve another payment

Status: fixed

Found by a model testing the archive and the store, on running banks. After one page of `entries` was copied over another, the
bank answered 80 queries with other payments. A record's checksum covered neither its index nor its file. The same held for every
array, and for whole frames of the log.

Each array is now XORed on the local disk with a sequence derived from its name and the offset, so misplaced bytes fail their
checksums and are repaired like other damage. A frame must have the height that was asked for. An index within the checksum was
rejected: archives and repairs rely on all banks having equal bytes, whichever release wrote them. Comparing each answer with the
Merkle log would not have covered notes and tiles.

Cost: the manifest has version 6, which 0.2.0 refuses, and each eight bytes of an array take two multiplications. The upgrade
rewrites nothing, so records of earlier releases stay unmasked until they are archived. Their entries are compared with
their Merkle leaves instead, at one more read each. In the other arrays, only the scan and the check before archiving find
those misplaced.

Tests: `refuses_and_repairs_misplaced_records_of_every_array`, `refuses_and_repairs_a_misplaced_frame_of_the_log`, and for the
upgrade `extends_and_archives_the_unmasked_store_after_a_crash_at_every_write_of_its_upgrade` and
`serves_no_other_entry_from_a_misplaced_record_that_is_not_masked`.
