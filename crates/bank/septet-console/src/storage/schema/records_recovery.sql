-- Restores in any order, revocations by username, and the outcome of each payout.

-- Set from the detection of a copied file until the console has reconciled with the ledger.
ALTER TABLE console_state ADD COLUMN is_restored INTEGER NOT NULL DEFAULT FALSE;

-- The identity secret from before the first new result key. Each later one derives from it and its result key.
ALTER TABLE console_state ADD COLUMN identity_root_secret BLOB;

-- Every secret that can decrypt one of the bank's registrations. New ones use console_state.identity_secret alone.
CREATE TABLE identity_secrets (secret BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;
INSERT INTO identity_secrets SELECT identity_secret FROM console_state WHERE identity_secret NOTNULL;
CREATE TRIGGER keep_identity_secret AFTER UPDATE OF identity_secret ON console_state WHEN new.identity_secret NOTNULL BEGIN
    INSERT OR IGNORE INTO identity_secrets VALUES (new.identity_secret);
END;

-- The directories of replaced databases that have been read, and the records that only those had.
CREATE TABLE imported_databases (name TEXT PRIMARY KEY) STRICT, WITHOUT ROWID;
CREATE TABLE imported_identities (
    operation_id TEXT PRIMARY KEY,
    identity BLOB NOT NULL,
    identity_number TEXT NOT NULL,
    identity_status TEXT NOT NULL
) STRICT;

-- Each change of an officer's credentials. An anchor with an unknown id disables its officer.
-- pending_revocations keeps only the rows that release 0.2.0 has left.
CREATE TABLE revocations (
    revocation_id BLOB PRIMARY KEY DEFAULT (randomblob(16)),
    username TEXT NOT NULL,
    is_pending INTEGER NOT NULL DEFAULT TRUE,
    is_applied INTEGER NOT NULL DEFAULT TRUE
) STRICT;
CREATE INDEX unanchored_revocations ON revocations (username) WHERE is_pending;
-- Whether the operator has set the credentials in a new or restored database, so that no anchor can be newer.
ALTER TABLE officers ADD COLUMN is_newly_provisioned INTEGER NOT NULL DEFAULT FALSE;
DROP TRIGGER note_replaced_credentials;
CREATE TRIGGER note_replaced_credentials AFTER UPDATE OF password_hash ON officers BEGIN
    INSERT INTO revocations (username) SELECT old.username WHERE old.status != 'invited' OR new.password_hash IS NULL;
    UPDATE officers SET credentials_set_ms = get_time_ms() WHERE username = new.username;
END;

ALTER TABLE maker_usage RENAME TO last_maker_usage;
CREATE TABLE maker_usage (maker TEXT NOT NULL, day INTEGER NOT NULL, amount TEXT NOT NULL, PRIMARY KEY (maker, day)) STRICT;
INSERT INTO maker_usage SELECT * FROM last_maker_usage;
DROP TABLE last_maker_usage;

-- payer is the officer who was told to pay. Earlier releases did not record it.
ALTER TABLE payouts ADD COLUMN payer TEXT;
-- The number of gaps that the audit log had when payer was told to pay.
ALTER TABLE payouts ADD COLUMN gap_count INTEGER;
ALTER TABLE payouts ADD COLUMN request_number INTEGER;
CREATE INDEX payouts_by_request ON payouts (request_number) WHERE request_number NOTNULL;

-- The keys now equate digits of all scripts, and letters that look Latin.
UPDATE accounts SET identity_key = derive_identity_key(identity_number) WHERE identity_key GLOB '*[^0-9a-z]*';
UPDATE deposits SET reference_key = derive_reference_key(reference) WHERE reference_key GLOB '*[^0-9a-z-]*';
UPDATE recovered_deposits SET reference_key = derive_reference_key(reference_key) WHERE reference_key NOTNULL;
UPDATE transfer_requests SET reference_key = derive_reference_key(reference);
DROP INDEX deposits_by_reference;
CREATE INDEX deposits_by_characters ON deposits (replace(reference_key, '-', ''));
DROP INDEX recovered_deposits_by_reference;
CREATE INDEX recovered_deposits_by_characters ON recovered_deposits (replace(reference_key, '-', ''));
DROP INDEX requests_by_reference;
CREATE INDEX requests_by_characters ON transfer_requests (kind, replace(reference_key, '-', ''));

-- Kana and the scripts of India have a further spelling. The patterns are the first bytes of their UTF-8 forms.
UPDATE accounts SET identity = identity WHERE hex(identity) GLOB '*E38[123]*' OR hex(identity) GLOB '*E0[AB]*';
REPLACE INTO payout_search (rowid, terms)
SELECT payout_number, format_text_terms(reference) || ' ' || format_text_terms(beneficiary) FROM payouts
WHERE beneficiary GLOB '*[^ -~]*';
