# A lost or damaged snapshot in the archive was never replaced

Status: fixed

Found by a model testing the archive and the store, on running banks. The archiver trusted its memory of the last upload, so a
refilled archive got no snapshot while the metric showed one.

The headers are now read again after each probe, and the scan compares every object of the newest copy with the store. A damaged
copy loses its header, which makes a new one due. Test: `replaces_a_copy_of_which_any_object_is_lost_or_altered`.
