-- The rules of an order's status move to model/order_status.rs. SQLite cannot alter a stored column, so the table is
-- built again.
DROP VIEW order_states;
CREATE TABLE new_orders (
    order_number INTEGER PRIMARY KEY,
    order_id TEXT NOT NULL UNIQUE,
    kind TEXT NOT NULL,
    proposer INTEGER NOT NULL,
    court TEXT NOT NULL,
    case_number TEXT NOT NULL,
    approval_deadline_ms INTEGER NOT NULL,
    document_hash TEXT NOT NULL,
    target_count INTEGER NOT NULL,
    recipients BLOB,
    lifts TEXT,
    is_recipient INTEGER NOT NULL,
    search_text TEXT NOT NULL,
    -- The proposal. An order that is known only from the ledger has no document_name.
    legal_basis TEXT NOT NULL DEFAULT '',
    served_ms INTEGER NOT NULL,
    deadline_ms INTEGER NOT NULL,
    document_name TEXT,
    excluded_row_count INTEGER NOT NULL DEFAULT 0,
    target_error TEXT,
    -- The decisions.
    intake_hash TEXT,
    is_draft INTEGER NOT NULL DEFAULT FALSE,
    maker TEXT,
    checker TEXT,
    own_decision TEXT,
    approval_count INTEGER NOT NULL DEFAULT 0,
    rejection_count INTEGER NOT NULL DEFAULT 0,
    withdrawal_reason TEXT,
    -- The outcome.
    ledger_rejection TEXT,
    sequence INTEGER,
    committed_ms INTEGER,
    lifted_by TEXT,
    final_progress TEXT,
    -- Expiry depends on the clock, so it cannot be indexed. These two columns hold everything else about the status.
    unexpired_status TEXT AS (derive_status(
        sequence NOTNULL, is_recipient AND final_progress ISNULL, ledger_rejection NOTNULL, withdrawal_reason NOTNULL,
        approval_count, rejection_count, is_draft
    )) STORED,
    in_progress_until_ms INTEGER AS (compute_progress_end(unexpired_status, approval_deadline_ms)) STORED
) STRICT;
INSERT INTO new_orders SELECT
    order_number, order_id, kind, proposer, court, case_number, approval_deadline_ms, document_hash, target_count,
    recipients, lifts, is_recipient, search_text, legal_basis, served_ms, deadline_ms, document_name,
    excluded_row_count, target_error, intake_hash, is_draft, maker, checker, own_decision, approval_count,
    rejection_count, withdrawal_reason, ledger_rejection, sequence, committed_ms, lifted_by, final_progress
FROM orders;
DROP TABLE orders;
ALTER TABLE new_orders RENAME TO orders;

CREATE INDEX orders_by_document ON orders (document_hash);
CREATE INDEX orders_by_intake ON orders (intake_hash) WHERE intake_hash IS NOT NULL;
CREATE INDEX orders_by_progress ON orders (in_progress_until_ms);
CREATE INDEX orders_by_deadline ON orders (deadline_ms, order_number, in_progress_until_ms, kind, search_text);
CREATE INDEX uncommitted_orders ON orders (approval_deadline_ms) WHERE sequence IS NULL;
CREATE INDEX active_freezes ON orders (deadline_ms, order_number, in_progress_until_ms, sequence, lifted_by)
    WHERE kind = 'freeze' AND sequence IS NOT NULL AND lifted_by IS NULL;
CREATE INDEX orders_by_lifted_freeze ON orders (lifts) WHERE lifts IS NOT NULL;

CREATE VIEW order_states AS
SELECT *, apply_expiry(unexpired_status, approval_deadline_ms, get_time_ms()) AS status FROM orders;

CREATE TRIGGER check_order_transition AFTER UPDATE ON orders
WHEN NOT allows_transition(old.unexpired_status, new.unexpired_status) BEGIN
    SELECT raise(ABORT, 'the status of an order cannot change from ' || old.unexpired_status || ' to ' || new.unexpired_status);
END;
