# A process can hang, exit, or forget a halt

Status: open

- **Found by:** a model reading the journal.
- **Symptom:**
  - A halt just after a committee handover has stopped the log writer [is not recorded](../../storage-review.md), and an aborted archiver step can still run then.
  - A log event of over 4 KiB [blocks on a nearly full pipe](../fixed/full-log-pipe-blocks-bank.md).
  - A committee change [can panic](../fixed/thread-spawn-fails-during-committee-change.md) where seccomp forbids `unshare`.
  - A process that crashes [during a DNS outage](../fixed/committee-change-in-dns-outage-halts-ledger.md) cannot reach its peers.
- **Evidence:** Only read, and not reproduced.
- **Test:** None.
