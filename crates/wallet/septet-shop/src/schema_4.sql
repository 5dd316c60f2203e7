-- Distinguishes the `PUT` that made the transfer pending from earlier ones with its id.
ALTER TABLE transfers ADD COLUMN nonce INTEGER NOT NULL DEFAULT 0;
-- Whether the ledger lacks the marker of the failure. Until it has it, the API shows the transfer as pending.
ALTER TABLE transfers ADD COLUMN is_failure_unrecorded INTEGER NOT NULL DEFAULT 0;
CREATE INDEX unrecorded_failures ON transfers (is_failure_unrecorded) WHERE is_failure_unrecorded;

-- A row now stays until the ledger has its marker. Both columns are NULL for a main token.
ALTER TABLE revoked_tokens ADD COLUMN id TEXT;
ALTER TABLE revoked_tokens ADD COLUMN scopes TEXT;

-- The kind and the id of the transfer that the event reports.
ALTER TABLE events ADD COLUMN transfer TEXT;
UPDATE events SET transfer = subject WHERE subject GLOB 'refund/*' OR subject GLOB 'withdrawal/*';

-- Replaces `public_tag` if an earlier version issued the request, since two of those can have the same. The conversion
-- computes it after this script.
ALTER TABLE requests ADD COLUMN earlier_public_tag BLOB;
CREATE INDEX requests_by_earlier_public_tag ON requests (earlier_public_tag) WHERE earlier_public_tag IS NOT NULL;

-- One row for each call whose effect neither the ledger nor the keys of `requests` show. A backup with a row that the
-- shop lacks is newer.
CREATE TABLE revisions (number INTEGER PRIMARY KEY, nonce INTEGER NOT NULL DEFAULT (random())) STRICT;
CREATE TRIGGER record_cancellation AFTER UPDATE OF is_cancelled ON requests WHEN new.is_cancelled != old.is_cancelled
BEGIN INSERT INTO revisions (number) VALUES (NULL); END;
CREATE TRIGGER record_transfer AFTER INSERT ON transfers BEGIN INSERT INTO revisions (number) VALUES (NULL); END;
CREATE TRIGGER record_token AFTER INSERT ON tokens BEGIN INSERT INTO revisions (number) VALUES (NULL); END;
CREATE TRIGGER record_revocation AFTER INSERT ON revoked_tokens BEGIN INSERT INTO revisions (number) VALUES (NULL); END;

PRAGMA user_version = 4;
