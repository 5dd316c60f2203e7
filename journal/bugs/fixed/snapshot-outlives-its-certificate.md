# A bank installs a snapshot that no peer can serve after a power loss

Status: fixed

- **Found by:** a model, in the simulation's restarts after lost disks (seed 17), and in `resumes_execution_when_no_peer_serves_the_blocks_of_a_known_certificate` once its schedule had changed.
- **Symptom:** After a power loss, peers offered a certified snapshot above their saved certificates. A bank began to install it, and waited forever. The ledger needed that bank's signature for a new certificate, so it stalled.
- **Cause:** The snapshot's certificate was durable, but the checkpoint's was not yet, and a bank serves only what its certificate covers.
- **Fix:** A bank makes its newest certificate durable before it signs a snapshot. It also does so when it opens its store, because in seed 27 a power loss during a restart lowered the highest certificate after two banks had signed a restart from it.
- **Test:** That test, and those seeds.
