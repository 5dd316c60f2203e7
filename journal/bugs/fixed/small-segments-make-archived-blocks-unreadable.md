# Small segments made archived blocks too slow to read

Status: fixed

Found by a model testing the archive and the store, on running banks. A chunk of 4 MiB spans thousands of 4 KiB segments, which
were requested one after another. At 50 ms each, audits and state transfer timed out.

One read now has up to 256 of its segments in flight. `ListEntries` and `FindOperations` overlap their reads too. Test:
`overlaps_the_requests_for_the_segments_of_one_chunk`.
