-- The court key that has signed the order's document, if that is a batch.
ALTER TABLE orders ADD COLUMN batch_key TEXT;
ALTER TABLE orders ADD COLUMN refused_row_count INTEGER NOT NULL DEFAULT 0;

-- The accounts of committed hold and balance orders, whose balances each bank may decrypt at that order's entry.
CREATE TABLE balance_inquiries (
    account_id BLOB NOT NULL,
    sequence INTEGER NOT NULL,
    order_id TEXT NOT NULL,
    time_ms INTEGER NOT NULL,
    is_requested INTEGER NOT NULL DEFAULT FALSE,
    balance TEXT,
    PRIMARY KEY (account_id, sequence)
) STRICT, WITHOUT ROWID;
CREATE INDEX requested_balances ON balance_inquiries (order_id) WHERE is_requested;

-- The seizures of which this console has checked every row, at the version that the row names.
CREATE TABLE checked_seizures (order_id TEXT PRIMARY KEY) STRICT, WITHOUT ROWID;

-- What only the proposer knows of a court's list: the numbers of its rows, and why it has left rows out.
CREATE TABLE proposed_lists (order_id TEXT PRIMARY KEY, list BLOB NOT NULL) STRICT;
