# Notes and tiles were archived and deleted after a checksum alone

Status: fixed

Found by a model reading the store's code. A test then confirmed that a false note with a valid checksum was archived. The page
hashes would have protected it from every later repair.

The check before archiving, which the scan shares, now derives each note record, note position and commitment from the
authenticated operations, and hashes each upper tile node from its children. That costs one Poseidon hash for every three notes,
at niceness 10. A checkpoint's other fields needed no change: they must match the hash in the frame of their authenticated block.

Test: `never_archives_a_false_note_or_tile_that_has_a_valid_checksum`.
