# Damage to the archive's catalog was neither repaired nor reported

Status: fixed

Found by a model testing the archive and the store, on running banks. One flipped bit in `archive-segments.N` made archived
history unreadable, and the error was only logged. The arrays of upper nodes and of control entries discarded theirs too.

Each of these arrays now remembers a damaged record, and the archiver derives it again. A boundary comes from the header of the
listed object, which the page hashes authenticate. While that fails, `SeptetArchiveFailing` fires and the log names the file.
Stopping the validator would have been simpler, but it costs a whole new store for one bit.

Test: `repairs_every_array_of_the_catalog`.
