-- Identifiers are hexadecimal text, times are Unix milliseconds, and 64-bit amounts are decimal text.

CREATE TABLE officers (
    username TEXT PRIMARY KEY,
    role TEXT NOT NULL,
    status TEXT NOT NULL,
    inviter TEXT,
    password_hash TEXT,
    totp_secret TEXT,
    last_totp_step INTEGER NOT NULL DEFAULT 0,
    last_sign_in_ms INTEGER,
    -- Consecutive failures in which exactly one factor was correct.
    one_factor_failure_count INTEGER NOT NULL DEFAULT 0,
    locked_until_ms INTEGER NOT NULL DEFAULT 0
) STRICT;

CREATE TABLE tokens (
    token_hash BLOB PRIMARY KEY,
    kind TEXT NOT NULL,
    username TEXT NOT NULL REFERENCES officers,
    expires_ms INTEGER NOT NULL,
    last_used_ms INTEGER NOT NULL
) STRICT;

-- All failures. Keyed by a hash, because unknown usernames are counted too and may be mistyped passwords.
CREATE TABLE sign_in_failures (
    username_hash BLOB PRIMARY KEY,
    failure_count INTEGER NOT NULL,
    last_failure_ms INTEGER NOT NULL
) STRICT;
CREATE INDEX sign_in_failures_by_time ON sign_in_failures (last_failure_ms);

CREATE TABLE audit_log (
    number INTEGER PRIMARY KEY,
    time_ms INTEGER NOT NULL,
    officer TEXT NOT NULL,
    action TEXT NOT NULL,
    subject TEXT NOT NULL,
    detail TEXT NOT NULL,
    hash BLOB NOT NULL,
    signature BLOB NOT NULL,
    search_text TEXT AS (lower(officer || ' ' || action || ' ' || subject || ' ' || detail))
) STRICT;

-- Registrations, deposits, payouts and blames. Each is stored before it is submitted, and resubmitted until committed.
CREATE TABLE operations (
    operation_id TEXT PRIMARY KEY,
    pending_action BLOB,
    sequence INTEGER
) STRICT;
CREATE INDEX pending_operations ON operations (operation_id) WHERE pending_action IS NOT NULL;

CREATE TABLE accounts (
    account_number INTEGER PRIMARY KEY,
    account_id TEXT NOT NULL UNIQUE,
    identity BLOB NOT NULL,
    identity_number TEXT NOT NULL,
    created_ms INTEGER NOT NULL,
    operation_id TEXT NOT NULL REFERENCES operations
) STRICT;
CREATE INDEX accounts_by_customer ON accounts (identity_number);
CREATE VIEW account_states AS SELECT accounts.*, sequence FROM accounts LEFT JOIN operations USING (operation_id);

CREATE TABLE deposits (
    reference TEXT PRIMARY KEY,
    account_id TEXT NOT NULL,
    amount TEXT NOT NULL,
    maker TEXT NOT NULL,
    checker TEXT,
    created_ms INTEGER NOT NULL,
    operation_id TEXT NOT NULL REFERENCES operations
) STRICT;
CREATE INDEX deposits_by_account ON deposits (account_id);

CREATE TABLE payouts (
    payout_number INTEGER PRIMARY KEY,
    sequence INTEGER NOT NULL UNIQUE,
    reference TEXT NOT NULL,
    amount TEXT NOT NULL,
    beneficiary TEXT NOT NULL,
    maker TEXT NOT NULL,
    checker TEXT,
    created_ms INTEGER NOT NULL
) STRICT;

-- Deposits and payouts that wait for a checker. A number is never reused, so it names exactly what the checker saw.
CREATE TABLE transfer_requests (
    request_number INTEGER PRIMARY KEY AUTOINCREMENT,
    kind TEXT NOT NULL,
    reference TEXT NOT NULL,
    payee TEXT NOT NULL,
    amount TEXT NOT NULL,
    maker TEXT NOT NULL,
    created_ms INTEGER NOT NULL,
    UNIQUE (kind, reference)
) STRICT;

-- The sum that a maker has deposited and paid out on one day without a checker.
CREATE TABLE maker_usage (maker TEXT PRIMARY KEY, day INTEGER NOT NULL, amount TEXT NOT NULL) STRICT;

-- Withdrawals that maker_usage includes, so that the retry of an interrupted payout is not charged again.
CREATE TABLE charged_withdrawals (sequence INTEGER PRIMARY KEY) STRICT;

CREATE TABLE orders (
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
    unexpired_status TEXT AS (CASE
        WHEN sequence IS NOT NULL THEN iif(is_recipient AND final_progress IS NULL, 'collecting', 'committed')
        WHEN ledger_rejection IS NOT NULL THEN 'failed'
        WHEN withdrawal_reason IS NOT NULL THEN 'withdrawn'
        WHEN approval_count >= 5 THEN 'approved'
        WHEN rejection_count >= 3 THEN 'rejected'
        WHEN is_draft THEN 'draft'
        ELSE 'pending'
    END) STORED,
    in_progress_until_ms INTEGER AS (CASE
        WHEN unexpired_status IN ('draft', 'pending') THEN approval_deadline_ms
        WHEN unexpired_status IN ('approved', 'collecting') THEN 0x7fffffffffffffff
        ELSE 0
    END) STORED
) STRICT;
CREATE INDEX orders_by_document ON orders (document_hash);
CREATE INDEX orders_by_intake ON orders (intake_hash) WHERE intake_hash IS NOT NULL;
CREATE INDEX orders_by_progress ON orders (in_progress_until_ms);
CREATE INDEX orders_by_deadline ON orders (deadline_ms, order_number, in_progress_until_ms, kind, search_text);
CREATE INDEX uncommitted_orders ON orders (approval_deadline_ms) WHERE sequence IS NULL;
CREATE INDEX active_freezes ON orders (deadline_ms, order_number, in_progress_until_ms, sequence, lifted_by)
    WHERE kind = 'freeze' AND sequence IS NOT NULL AND lifted_by IS NULL;

CREATE VIEW order_states AS
SELECT
    *,
    iif(
        unexpired_status IN ('draft', 'pending', 'rejected') AND approval_deadline_ms < unixepoch('subsec') * 1000,
        'expired',
        unexpired_status
    ) AS status
FROM orders;

-- What each bank has said of an order. A statement can arrive before its order.
CREATE TABLE statements (
    order_id TEXT NOT NULL,
    bank INTEGER NOT NULL,
    approval BLOB,
    rejection_reason TEXT,
    withdrawal_reason TEXT,
    received_ms INTEGER NOT NULL,
    PRIMARY KEY (order_id, bank)
) STRICT, WITHOUT ROWID;

-- This bank's statements, in the order in which the other consoles read them.
CREATE TABLE feed (
    number INTEGER PRIMARY KEY,
    cursor BLOB NOT NULL UNIQUE DEFAULT (randomblob(16)),
    statement BLOB NOT NULL
) STRICT;

CREATE TABLE peer_cursors (bank INTEGER PRIMARY KEY, cursor BLOB NOT NULL) STRICT;

-- Bytes stored on one day because of one other bank.
CREATE TABLE peer_usage (bank INTEGER PRIMARY KEY, day INTEGER NOT NULL, byte_count INTEGER NOT NULL) STRICT;

CREATE TABLE pending_downloads (
    order_id TEXT NOT NULL,
    bank INTEGER NOT NULL,
    PRIMARY KEY (bank, order_id)
) STRICT, WITHOUT ROWID;

CREATE TABLE blames (
    order_id TEXT NOT NULL,
    bank INTEGER NOT NULL,
    sequence INTEGER NOT NULL,
    PRIMARY KEY (order_id, bank)
) STRICT, WITHOUT ROWID;
