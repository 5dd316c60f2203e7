-- Whether the ledger had recorded the request's index at its issue. Otherwise another copy may issue the same tag.
ALTER TABLE requests ADD COLUMN is_recorded INTEGER NOT NULL DEFAULT 1;

PRAGMA user_version = 2;
