# A power loss deadlocked five honest banks

Status: fixed

- **Found by:** a model testing the commit path.
- **Symptom:** Five banks finalized blocks and certified none. One of them stayed in state transfer.
- **Cause:** It remembered a certificate that a power loss had removed from its peers. Their empty chunks counted as progress, and a new certificate needed this bank's signature.
- **Fix:** Three empty chunks end the transfer. That alone would let the lag start another one 100 ms later, so the lag behind the same certificate no longer counts. A validator also shows its peers the highest certificate that it knows, which lets them serve the blocks again, and covers faulty banks that show a certificate to one bank only.
- **Test:** `resumes_execution_when_no_peer_serves_the_blocks_of_a_known_certificate`. The forwarding of certificates has no test of its own.
