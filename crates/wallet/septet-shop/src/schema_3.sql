DROP TABLE searched_prefix;

-- Requests have no index any more.
CREATE TABLE new_requests (
    id TEXT PRIMARY KEY,
    tag BLOB NOT NULL UNIQUE,
    -- What the tags of its payments have in common. It is NULL if an earlier version issued the request.
    public_tag BLOB UNIQUE,
    uri TEXT NOT NULL,
    minor_units INTEGER NOT NULL,
    memo TEXT NOT NULL,
    expires_in_seconds INTEGER NOT NULL,
    expiry_seconds INTEGER NOT NULL,
    received_minor_units INTEGER NOT NULL DEFAULT 0,
    -- The part of `received_minor_units` whose payments have a `list_index`.
    listed_minor_units INTEGER NOT NULL DEFAULT 0,
    -- NULL, unless an earlier version issued the request. If it is 1, no other copy has issued the same tag.
    is_recorded INTEGER,
    is_cancelled INTEGER NOT NULL DEFAULT 0,
    -- The secret in the path of its checkout page. SQLite's generator is ChaCha20 with a key from the operating system.
    checkout_id TEXT NOT NULL UNIQUE DEFAULT (lower(hex(randomblob(16))))
) STRICT;
INSERT INTO new_requests (id, tag, uri, minor_units, memo, expires_in_seconds, expiry_seconds, received_minor_units,
    listed_minor_units, is_recorded)
SELECT id, tag, uri, minor_units, memo, expires_in_seconds, expiry_seconds, received_minor_units,
    received_minor_units, is_recorded FROM requests ORDER BY rowid;
DROP TABLE requests;
ALTER TABLE new_requests RENAME TO requests;
CREATE INDEX unpaid_requests ON requests (expiry_seconds, tag) WHERE received_minor_units < minor_units;
CREATE INDEX earlier_requests ON requests (expiry_seconds) WHERE is_recorded IS NOT NULL;

-- The position in `/v1/payments`. It is NULL until the shop has all payments that precede this one in the ledger.
ALTER TABLE payments ADD COLUMN list_index INTEGER;
UPDATE payments SET list_index = number;
CREATE UNIQUE INDEX payments_by_list_index ON payments (list_index);

-- The two halves of `TransferKind::derive_payment_id`. The conversion computes them after this script.
ALTER TABLE transfers ADD COLUMN first_key BLOB;
ALTER TABLE transfers ADD COLUMN second_key BLOB;
-- The time of the payment's block, unless an earlier version stored the payment.
ALTER TABLE transfers ADD COLUMN time_ms INTEGER;
-- Whether a restart of the ledger has lost the payment of this pending transfer.
ALTER TABLE transfers ADD COLUMN is_lost INTEGER NOT NULL DEFAULT 0;
-- The hashes of the token that started this pending transfer and of the main token, until the shop has checked that no
-- other copy has revoked either.
ALTER TABLE transfers ADD COLUMN token_hashes BLOB;
CREATE INDEX transfers_by_first_key ON transfers (first_key);
CREATE INDEX transfers_by_second_key ON transfers (second_key);

-- The wallet's payments that are refunds or may be. An old copy of `transfers` lacks some of them.
CREATE TABLE refund_payments (
    reference TEXT PRIMARY KEY,
    time_ms INTEGER NOT NULL,
    first_key BLOB NOT NULL,
    second_key BLOB NOT NULL,
    -- The bits of an unsigned 64-bit integer.
    minor_units INTEGER NOT NULL,
    -- The sale's `PaymentGroup`. It is NULL in a payment of a version up to 0.2.0, which recorded none.
    sale_group BLOB
) STRICT;
CREATE INDEX refund_payments_by_group ON refund_payments (sale_group, time_ms);

-- How far the shop has read its wallet and the ledger. The values are in Borsh.
CREATE TABLE cursors (name TEXT PRIMARY KEY, value BLOB NOT NULL) STRICT;

CREATE TABLE tokens (
    id TEXT PRIMARY KEY,
    hash BLOB NOT NULL UNIQUE,
    -- The hash of the main token that has created it.
    issuer_hash BLOB NOT NULL,
    -- A JSON array.
    scopes TEXT NOT NULL
) STRICT;

-- The hashes of the revoked tokens that the wallet has yet to get, in order to record them on the ledger.
CREATE TABLE revoked_tokens (hash BLOB PRIMARY KEY) STRICT;

-- The webhook events that the receiver has not acknowledged.
CREATE TABLE events (
    id TEXT PRIMARY KEY,
    -- The reference of the payment, or the URI of the request, that the event reports as paid, or the kind and the id of a
    -- failed transfer.
    subject TEXT,
    body TEXT NOT NULL,
    failure_count INTEGER NOT NULL DEFAULT 0,
    -- The time of the next attempt, in milliseconds since the server's start.
    due_time_ms INTEGER NOT NULL DEFAULT 0
) STRICT;
CREATE INDEX events_by_due_time ON events (due_time_ms);
CREATE INDEX events_by_subject ON events (subject);

PRAGMA user_version = 3;
