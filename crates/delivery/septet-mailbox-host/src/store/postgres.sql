CREATE TABLE host_identity (identity text NOT NULL);
-- `head` is null only within the transaction that creates the row.
CREATE TABLE mailboxes (id bytea PRIMARY KEY, head bytea) WITH (fillfactor = 70);
-- Ciphertexts do not compress, and a receipt fits a page.
CREATE TABLE messages (mailbox_id bytea, index bigint, message bytea NOT NULL, PRIMARY KEY (mailbox_id, index));
ALTER TABLE messages ALTER COLUMN message SET STORAGE PLAIN;
CREATE TABLE snapshots (mailbox_id bytea PRIMARY KEY, snapshot bytea NOT NULL);
CREATE TABLE message_ids (id bytea PRIMARY KEY, day bigint NOT NULL);
CREATE INDEX message_ids_by_day ON message_ids (day);
-- The owners' requests of the last minutes. They need no sync.
CREATE UNLOGGED TABLE requests (time_ms bigint, nonce bytea, PRIMARY KEY (time_ms, nonce));
