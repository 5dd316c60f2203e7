-- The time of the ledger's newest restart with which the console has compared its records.
ALTER TABLE console_state ADD COLUMN restart_time_ms INTEGER NOT NULL DEFAULT 0;

-- The actions of committed operations, which the console submits again if a restart loses their blocks.
CREATE TABLE committed_actions (
    operation_id TEXT PRIMARY KEY REFERENCES operations ON DELETE CASCADE,
    action BLOB NOT NULL
) STRICT;
CREATE TRIGGER keep_committed_action AFTER UPDATE OF sequence ON operations
WHEN old.pending_action NOTNULL AND new.sequence NOTNULL BEGIN
    INSERT OR IGNORE INTO committed_actions VALUES (new.operation_id, old.pending_action);
END;
