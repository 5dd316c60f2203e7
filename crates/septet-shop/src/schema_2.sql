-- Whether the ledger had recorded the request's index at its issue. Otherwise another copy may issue the same tag.
ALTER TABLE requests ADD COLUMN is_recorded INTEGER NOT NULL DEFAULT 1;
-- Whether the caller has stated that no unknown payment of an earlier version refunded the sale.
ALTER TABLE transfers ADD COLUMN is_confirmed INTEGER NOT NULL DEFAULT 0;
CREATE INDEX payments_by_request ON payments (request_id);

PRAGMA user_version = 2;
