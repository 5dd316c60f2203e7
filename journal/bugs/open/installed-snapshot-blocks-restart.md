# A store cannot discard an installed snapshot

Status: open

- **Found by:** a model, while it fixed [the rollback below a local snapshot](../fixed/local-snapshot-above-certificate-blocks-restart.md).
- **Symptom:** A bank installs a snapshot, and the other banks lose their disks before it has a certificate of that block or a later one. If no restored store has such a certificate either, the all-bank restart has a lower root, and the validator exits with "is fixed up to height". A sharded bank meets the same error once an incomplete install has uploaded keys. Nothing is lost: the store is unchanged.
- **Cause:** The store has no blocks between its old height and the snapshot, and its shards can have the snapshot's keys.
- **What a fix needs:** A return to the gap's start that also removes the gap and lowers the shards' versions, atomically. It helps only if this store has the only copy of the blocks before its gap.
- **Test:** `known_issue_discards_an_installed_snapshot`.
