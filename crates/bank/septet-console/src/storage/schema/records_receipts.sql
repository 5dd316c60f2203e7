CREATE INDEX approved_deposit_requests ON decided_requests (reference) WHERE kind = 'deposit' AND state = 'approved';
CREATE INDEX returns_by_operation ON returns (operation_id);

-- The encryption key of each account's wallet address, which the ledger does not have.
CREATE TABLE wallet_addresses (account_id TEXT PRIMARY KEY, encryption_key BLOB NOT NULL) STRICT;

-- The committed deposits and returns whose receipts a mailbox host still lacks.
CREATE TABLE pending_receipts (
    operation_id TEXT PRIMARY KEY REFERENCES operations ON DELETE CASCADE,
    account_id TEXT NOT NULL,
    created_ms INTEGER NOT NULL,
    due_ms INTEGER NOT NULL DEFAULT 0,
    -- The ciphertexts, which a retry repeats so that a host stores each once.
    delivery BLOB
) STRICT;
CREATE INDEX pending_receipts_by_due_time ON pending_receipts (due_ms);
CREATE INDEX pending_receipts_by_account ON pending_receipts (account_id);

-- A restart of the ledger can give an operation another sequence number, which needs a new receipt.
CREATE TRIGGER queue_receipt AFTER UPDATE OF sequence ON operations WHEN new.sequence IS NOT old.sequence BEGIN
    DELETE FROM pending_receipts WHERE operation_id = new.operation_id;
    INSERT INTO pending_receipts (operation_id, account_id, created_ms)
    SELECT operation_id, account_id, created_ms FROM deposits
    WHERE operation_id = new.operation_id AND new.sequence NOTNULL
    UNION SELECT operation_id, account_id, created_ms FROM returns
    WHERE operation_id = new.operation_id AND new.sequence NOTNULL;
END;
