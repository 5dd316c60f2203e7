-- Spelling-independent keys, full-text search, payouts that survive a restart, and recovery from a backup.

CREATE TABLE console_state (
    -- The inode and creation time of this file when a console last opened it. A copy has others.
    file_identity TEXT,
    -- The console has recorded all of its bank's actions before this entry of the ledger.
    next_sequence INTEGER NOT NULL,
    -- Whether the ledger's rules allow anchors, which carry the revocations of credentials.
    is_anchored INTEGER NOT NULL,
    -- The recovery key of identity records, with which every backup can decrypt the bank's later registrations.
    identity_secret BLOB
) STRICT;
INSERT INTO console_state (next_sequence, is_anchored) VALUES (0, FALSE);
CREATE INDEX operations_by_sequence ON operations (sequence);
CREATE INDEX audit_gaps ON audit_log (subject) WHERE action = 'detect_missing_entries';

ALTER TABLE tokens ADD COLUMN created_ms INTEGER NOT NULL DEFAULT 0;
ALTER TABLE officers ADD COLUMN credentials_set_ms INTEGER NOT NULL DEFAULT 0;

-- Credentials that no longer work, until an anchor has put that on the ledger.
CREATE TABLE pending_revocations (password_hash TEXT PRIMARY KEY) STRICT, WITHOUT ROWID;
CREATE TRIGGER note_replaced_credentials AFTER UPDATE OF password_hash ON officers BEGIN
    INSERT OR IGNORE INTO pending_revocations SELECT old.password_hash WHERE old.password_hash IS NOT NULL;
    UPDATE officers SET credentials_set_ms = get_time_ms() WHERE username = new.username;
END;

ALTER TABLE accounts ADD COLUMN identity_key TEXT NOT NULL DEFAULT '';
ALTER TABLE accounts ADD COLUMN identity_status TEXT NOT NULL DEFAULT 'registered';
UPDATE accounts SET identity_key = derive_identity_key(identity_number);
DROP INDEX accounts_by_customer;
CREATE INDEX accounts_by_owner ON accounts (identity_key);
CREATE INDEX unidentified_accounts ON accounts (account_number) WHERE identity_status = 'missing';

CREATE VIRTUAL TABLE account_search USING fts5 (terms, account_id, content = '', contentless_delete = 1, detail = column);
INSERT INTO account_search (rowid, terms, account_id)
SELECT account_number, format_identity_terms(identity), account_id FROM accounts;
CREATE TRIGGER index_new_account AFTER INSERT ON accounts BEGIN
    INSERT INTO account_search (rowid, terms, account_id)
    VALUES (new.account_number, format_identity_terms(new.identity), new.account_id);
END;
CREATE TRIGGER index_changed_account AFTER UPDATE OF identity ON accounts BEGIN
    UPDATE account_search SET terms = format_identity_terms(new.identity), account_id = new.account_id
    WHERE rowid = new.account_number;
END;

-- The keys are not unique, because release 0.1.0 accepted two spellings of one reference.
ALTER TABLE deposits ADD COLUMN reference_key TEXT NOT NULL DEFAULT '';
UPDATE deposits SET reference_key = derive_reference_key(reference);
CREATE INDEX deposits_by_reference ON deposits (reference_key);
ALTER TABLE transfer_requests ADD COLUMN reference_key TEXT NOT NULL DEFAULT '';
UPDATE transfer_requests SET reference_key = derive_reference_key(reference);
CREATE INDEX requests_by_reference ON transfer_requests (reference_key);
CREATE INDEX requests_by_payee ON transfer_requests (payee);

-- Deposits that are known only from the ledger, which has a keyed hash of the reference as the deposit's id.
CREATE TABLE recovered_deposits (
    operation_id TEXT PRIMARY KEY REFERENCES operations,
    deposit_id TEXT NOT NULL,
    account_id TEXT NOT NULL,
    amount TEXT NOT NULL,
    created_ms INTEGER NOT NULL,
    -- Known once an officer has repeated the deposit.
    reference_key TEXT
) STRICT;
CREATE INDEX recovered_deposits_by_reference ON recovered_deposits (reference_key);
CREATE INDEX recovered_deposits_by_id ON recovered_deposits (deposit_id);
CREATE INDEX recovered_deposits_by_account ON recovered_deposits (account_id);
CREATE VIEW deposit_states AS
SELECT reference, reference_key, NULL AS deposit_id, account_id, amount, maker, checker, created_ms, operation_id, sequence
FROM deposits JOIN operations USING (operation_id)
UNION ALL
SELECT NULL, reference_key, deposit_id, account_id, amount, NULL, NULL, created_ms, operation_id, sequence
FROM recovered_deposits JOIN operations USING (operation_id);

-- The sum of each day's recovered transfers that a maker may have made alone. The ledger does not name the maker.
CREATE TABLE recovered_usage (day INTEGER PRIMARY KEY, amount TEXT NOT NULL) STRICT;

CREATE TABLE rejected_requests (
    request_number INTEGER PRIMARY KEY,
    kind TEXT NOT NULL,
    reference TEXT NOT NULL,
    payee TEXT NOT NULL,
    amount TEXT NOT NULL,
    maker TEXT NOT NULL,
    created_ms INTEGER NOT NULL,
    rejecter TEXT NOT NULL
) STRICT;
CREATE INDEX rejected_requests_by_payee ON rejected_requests (payee);

-- Authorized payouts that no officer has been told to pay. The ledger alone does not name a beneficiary or a maker.
CREATE TABLE open_payouts (
    sequence INTEGER PRIMARY KEY,
    reference TEXT NOT NULL,
    amount TEXT NOT NULL,
    beneficiary TEXT,
    maker TEXT,
    checker TEXT,
    request_number INTEGER,
    created_ms INTEGER NOT NULL,
    operation_id TEXT NOT NULL REFERENCES operations,
    -- A later state of the database, which a restore has discarded, may have completed the payout.
    is_uncertain INTEGER NOT NULL DEFAULT FALSE
) STRICT;
-- An open payout has been charged to its maker's limit. The ledger names those that release 0.1.0 interrupted.
DROP TABLE charged_withdrawals;

CREATE INDEX payouts_by_amount ON payouts (amount);
CREATE VIRTUAL TABLE payout_search USING fts5 (terms, account_id, content = '', contentless_delete = 1, detail = column);
INSERT INTO payout_search (rowid, terms)
SELECT payout_number, format_text_terms(reference) || ' ' || format_text_terms(beneficiary) FROM payouts;
CREATE TRIGGER index_new_payout AFTER INSERT ON payouts BEGIN
    INSERT INTO payout_search (rowid, terms)
    VALUES (new.payout_number, format_text_terms(new.reference) || ' ' || format_text_terms(new.beneficiary));
END;
