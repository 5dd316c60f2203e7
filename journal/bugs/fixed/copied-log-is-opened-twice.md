# A validator that was restored from a copy exited on its first start

Status: fixed

**Cause.** `check_log_identity` writes one frame to a copied consensus log. A frame in the second half of a segment starts the preallocation of the next one, and that task outlived the writer. The validator then opened the log again,
failed with `blob already open`, and blamed a full disk. The second start worked.

**Fix.** `LogWriter::close` waits for the preallocation and for the removal of segments. Every writer that a process can follow with another calls it, including the one that ends at a committee change. The error no longer names the disk.

**Test.** `releases_the_segments_of_a_copied_log`.
