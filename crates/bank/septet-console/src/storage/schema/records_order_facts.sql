-- Whether the ledger has queued the order, which then commits whatever happens to its approvals.
ALTER TABLE orders ADD COLUMN is_queued INTEGER NOT NULL DEFAULT FALSE;
-- The sequence number that the order had before a restart of the ledger lost its block.
ALTER TABLE orders ADD COLUMN lost_sequence INTEGER;
-- The order whose instruction this one deliberately executes again.
ALTER TABLE orders ADD COLUMN repeats TEXT;

CREATE INDEX orders_by_instruction ON orders (document_hash, derive_case_key(case_number), kind, repeats);

DROP TRIGGER check_order_transition;
CREATE TRIGGER check_order_transition AFTER UPDATE ON orders
WHEN NOT new.is_queued AND NOT allows_transition(old.unexpired_status, new.unexpired_status) BEGIN
    SELECT raise(ABORT, 'the status of an order cannot change from ' || old.unexpired_status || ' to ' || new.unexpired_status);
END;
