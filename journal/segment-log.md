# One append-only log

The batch log and the consensus log each had their own code to list segments, find the last intact frame, rewrite it after a
failed sync, and start the next segment. A fix to one did not reach the other: the consensus log stopped adding a segment per start, and the batch log did not.

| Option | Result |
|---|---|
| One frame format | All three formats are released and must still open, so this adds a migration for two logs and removes no decoder. Not built |
| One implementation of segments and recovery, and a frame format for each log | Chosen for the batch log and the consensus log |
| The block log too | Not built, for the reasons below |

The block log has a different recovery, and its released format does not fit this one:

| | `SegmentLog` | The block log |
|---|---|---|
| Segments | End with a frame, and have a header of the runtime's blob format | A byte stream cut every 64 GiB, also inside a frame, without headers |
| Addresses | A segment and an offset | One offset, equal at all banks, which entry records, snapshots, archive objects and repairs store |
| Unsynced frames | One | All of the last 100 ms |
| At a start | Reads every segment whole | Reads from the manifest's offset; earlier bytes may be holes |
| I/O | Asynchronous, on the runtime's storage | Blocking, on the store's `Disk` |

What the two share is one rule: write the unsynced tail again before syncing it.

Speed was not measured separately. Each frame is still one synced write.
