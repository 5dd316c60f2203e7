CREATE TABLE requests (
    id TEXT PRIMARY KEY,
    request_index INTEGER NOT NULL UNIQUE,
    tag BLOB NOT NULL UNIQUE,
    uri TEXT NOT NULL,
    minor_units INTEGER NOT NULL,
    memo TEXT NOT NULL,
    expires_in_seconds INTEGER NOT NULL,
    expiry_seconds INTEGER NOT NULL,
    received_minor_units INTEGER NOT NULL DEFAULT 0
) STRICT;
CREATE INDEX unpaid_requests ON requests (expiry_seconds) WHERE received_minor_units < minor_units;

CREATE TABLE payments (
    -- The order in which the payments were found.
    number INTEGER PRIMARY KEY,
    reference TEXT NOT NULL UNIQUE,
    time_ms INTEGER NOT NULL,
    -- The bits of an unsigned 64-bit integer.
    minor_units INTEGER NOT NULL,
    memo TEXT NOT NULL,
    request_id TEXT REFERENCES requests,
    completes_request INTEGER NOT NULL
) STRICT;

-- A transfer is pending while it has neither a reference nor an error.
CREATE TABLE transfers (
    kind TEXT NOT NULL CHECK (kind IN ('refund', 'withdrawal')),
    id TEXT NOT NULL,
    minor_units INTEGER NOT NULL,
    payee TEXT NOT NULL,
    request_id TEXT REFERENCES requests,
    reference TEXT,
    claim TEXT,
    error_code TEXT,
    error_message TEXT,
    PRIMARY KEY (kind, id)
) STRICT;
CREATE INDEX refunds_by_request ON transfers (request_id) WHERE error_code IS NULL;
CREATE INDEX refunds_by_payee ON transfers (payee) WHERE error_code IS NULL;
CREATE INDEX pending_transfers ON transfers (kind) WHERE reference IS NULL AND error_code IS NULL;

PRAGMA user_version = 1;
