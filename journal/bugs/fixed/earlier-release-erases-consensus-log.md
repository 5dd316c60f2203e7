# An earlier release would have erased a newer consensus log

Status: fixed

- **Found by:** a model reading the fix for embedded frames.
- **Symptom:** Not seen in a run. After a downgrade, segments with only new frames would count as empty and be removed.
- **Cause:** That fix changed the version byte, which earlier releases take for damage.
- **Fix:** The byte is unchanged, so they refuse the jump in sequence numbers and remove nothing.
- **Test:** `keeps_the_frame_prefix_that_earlier_releases_recognize`.
