# A peer could embed a frame in the consensus log

Status: fixed

- **Found by:** a model reviewing the commit path.
- **Symptom:** Not seen in a run. After a torn write, the embedded frame would make the log look corrupt, or be replayed.
- **Cause:** Offsets and sequence numbers were predictable, and votes and nonces are logged as received.
- **Fix:** Sequence numbers start at a random value, as frame version 2. An existing log jumps to one with its next frame.
- **Test:** `ignores_a_frame_that_a_peer_embedded_in_a_torn_one`.
