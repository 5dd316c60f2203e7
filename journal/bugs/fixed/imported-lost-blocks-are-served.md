# A bank imported and served blocks that a restart had lost

Status: fixed

- **Found by:** a model writing a simulation of [lost blocks that a peer supplies](abandoned-certificate-with-future-time.md).
- **Symptom:** After a restart that lost certified blocks, two faulty banks supplied them to a bank with an empty disk. It imported them and halted. If their times were in the future, it became ready instead, and served the lost ledger.
- **Cause:** State transfer took the first full chunk under any valid certificate. The check of the startup nonce covered only blocks that the store had before the nonce was drawn.
- **Fix:** A validator becomes ready only once its store has the nonce's block, or a later finalized one, with that block's time. With another time it halts. A chunk whose certificate is over 3 s older than the highest known one no longer ends the search, and a chunk under a later certificate replaces it. Snapshots are chosen by time instead of height.
- **Cost:** One read of a block record at each start. If only banks with a gap have a block, each chunk waits for three answers with blocks or for all peers, which is up to 10 s with a silent one.
- **Test:** `imports_no_abandoned_blocks_from_faulty_banks` failed without the fix. A simulation showed the defect of the readiness before the fix. Since [restarts are links](../../restart-links.md), `imports_no_abandoned_blocks_although_every_peer_supplies_them` shows that no such import occurs. The choice of snapshots has no test.
