-- Large, immutable parts of orders. They have their own database, so that storing them delays no approval.

CREATE TABLE documents (document_hash TEXT PRIMARY KEY, document BLOB NOT NULL) STRICT;

CREATE TABLE proposals (
    proposal_number INTEGER PRIMARY KEY,
    order_id TEXT NOT NULL UNIQUE,
    proposal BLOB NOT NULL,
    targets BLOB NOT NULL
) STRICT;

CREATE TABLE unindexed_proposals (order_id TEXT PRIMARY KEY) STRICT, WITHOUT ROWID;

-- The keys are keyed hashes of the targets.
CREATE TABLE target_index (
    target_key BLOB NOT NULL,
    proposal_number INTEGER NOT NULL,
    PRIMARY KEY (target_key, proposal_number)
) STRICT, WITHOUT ROWID;
