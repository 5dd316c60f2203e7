# One append-only log

The batch log, the consensus log and the block log each had their own code to list segments, find the last intact frame, rewrite it after a
failed sync, and start the next segment. A fix to one did not reach the others: the consensus log stopped adding a segment per start, and the batch log did not.

| Option | Result |
|---|---|
| One frame format | All three formats are released and must still open, so this adds a migration for two logs and removes no decoder. Not built |
| One implementation of segments and recovery, and a frame format for each log | Chosen for the batch log and the consensus log |
| The block log too | Not built. It is a byte stream whose segments banks archive and repair from each other, its frames cross segments, and it has several unsynced frames at a time. The rule that only the last frame can be torn does not hold for it |

Speed was not measured separately. Each frame is still one synced write.
