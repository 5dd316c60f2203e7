-- Whether the ledger had recorded the request's index at its issue. Otherwise another copy may issue the same tag.
ALTER TABLE requests ADD COLUMN is_recorded INTEGER NOT NULL DEFAULT 1;
-- Whether the caller has stated that no unknown payment of an earlier version refunded the sale.
ALTER TABLE transfers ADD COLUMN is_confirmed INTEGER NOT NULL DEFAULT 0;
CREATE INDEX payments_by_request ON payments (request_id);
-- One row: the monitor's commitment to the notes that it had searched when it last found a payment.
CREATE TABLE searched_prefix (id INTEGER PRIMARY KEY CHECK (id = 0), content BLOB NOT NULL) STRICT;

PRAGMA user_version = 2;
