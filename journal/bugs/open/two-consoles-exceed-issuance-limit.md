# Two consoles can credit a batch in part

Status: open

**Found** by reading, while fixing [the bug at one console](../fixed/concurrent-batches-are-credited-in-part.md).

A console counts only its own stored deposits against the issuance limit. If a second console credits at the same time, or a resolution lowers the limit, the ledger refuses the rest of a batch.
Those deposits stay stored, and are credited once the limit has room. Nothing is lost or credited twice. By reading, they stay reserved meanwhile, so smaller deposits and returns get `unavailable`.

**What a fix needs.** An operation that the ledger executes whole for a batch, since a signed deposit cannot be taken back.
