# Replaying idle blocks took 0.5 GiB per idle hour

Status: fixed

- **Found by:** a model testing the upgrade.
- **Symptom:** A validator needed 1,735 MiB to open a store of 9,000 empty blocks.
- **Cause:** Each prepared block had its own copy of an hour's anchors, and a replay group ended only after 1,024 operations.
- **Fix:** States share the anchors in chunks of 64, with the same encoding, and a group has at most 256 blocks. The group limit alone would have left the copies in the audit, the backfill and the 1,024 recent states of the reader.
- **Test:** `shares_all_but_two_chunks_with_the_previous_state_and_matches_a_list`.
