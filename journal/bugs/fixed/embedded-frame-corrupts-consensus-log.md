# A peer could embed a frame in the consensus log

Status: fixed

- **Found by:** a model reviewing the commit path.
- **Symptom:** Not seen in a run. After a torn write, the embedded frame would make the log look corrupt, or be replayed.
- **Cause:** Offsets and sequence numbers were predictable, and votes and nonces are logged as received.
- **Fix:** Sequence numbers start at a random value. An existing log jumps to one with its next frame. We first gave these frames a new version byte, but 0.2.0 would skip them after a downgrade and vote from the older ones. With the old byte it refuses the jump.
- **Test:** `ignores_a_frame_that_a_peer_embedded_in_a_torn_one`.
