# Replacing disks one bank at a time lost history

Status: fixed

Found by a model testing the archive and the store, on running banks. Seven banks emptied their stores in turn, each once all
processes were ready. In the end every bank had a gap, and none served the old payments, although the archives still had most of
them.

There were three causes. Readiness ignored the gap. A new store could not read the segments of its predecessor, because it knew
neither their names nor their page hashes. And a bank with a gap could not serve even the blocks that it had restored, because
their paths to the newest checkpoint need nodes within the gap.

The validator's `/ready` now fails during a backfill or a refill, and says that no other disk may be replaced. Each segment gets a
proof object. If no peer has a block, the backfill lists the archive, reads the segment and verifies it by that proof. The
backfill also keeps the proof of its last chunk, from which it derives that of any earlier block for its peers.

Two designs were dropped. Paths from the archived Merkle nodes need no new object, but they fail as soon as one later block is
lost. Proofs named by their first height need no listing, but a store with another `segment_size` would break their chain.

Cost: one more small object for each segment, the permission to list, and a validator that is not ready until its backfill ends.
Limits: segments of 0.2.0 get their proofs from the scan, which takes five months for a year's archive. If all seven operators
ignore `/ready`, blocks that were in no archive are still lost, and so are the certificates whose paths need them.

Tests: `fills_a_gap_from_the_archive_of_the_previous_store`, `restores_no_block_from_a_damaged_or_false_object`,
`serves_the_restored_blocks_while_later_ones_are_missing`, `adds_the_proofs_that_an_archive_lacks` and
`derives_the_path_of_every_earlier_block`.

In one run of real processes with 280,000 archived payments, all seven stores and two of the archives were removed in turn, without
waiting for `/ready`. Every bank then lacked at least 7,369 of 7,604 blocks. Two minutes later all seven had filled their gaps.
