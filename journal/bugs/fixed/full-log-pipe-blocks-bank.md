# A full pipe on standard error blocked a bank

Status: fixed

- **Found by:** a model testing a deployment.
- **Symptom:** No bank became ready while nothing read its log.
- **Cause:** Every event was a blocking write.
- **Fix:** An event waits 100 ms for room, and further ones not at all until there is some. Dropped events are counted. A writer thread was rejected, because it loses the last events of a crash or an `exec`. An event of over 4 KiB can still block on a nearly full pipe.
- **Test:** `drops_events_only_while_the_pipe_is_full`.
