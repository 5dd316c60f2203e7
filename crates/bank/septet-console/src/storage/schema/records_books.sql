-- The banks' books, service accounts and batches of deposits.

-- The first entry that the books lack, and their totals. These are NULL at genesis.
CREATE TABLE book_state (next_sequence INTEGER NOT NULL, totals BLOB) STRICT;
INSERT INTO book_state VALUES (0, NULL);

-- Consecutive postings of all banks, and the totals before them. One row for many makes a day's statement a short scan.
CREATE TABLE book_pages (
    first_sequence INTEGER PRIMARY KEY,
    last_sequence INTEGER NOT NULL,
    first_time_ms INTEGER NOT NULL,
    opening_totals BLOB NOT NULL,
    postings BLOB NOT NULL
) STRICT;
CREATE INDEX book_pages_by_time ON book_pages (first_time_ms);

-- The withdrawals of all banks. closing_sequence is the payout note or the return. Only this bank's have a claim.
CREATE TABLE withdrawals (
    sequence INTEGER PRIMARY KEY,
    reference TEXT NOT NULL,
    bank INTEGER NOT NULL,
    amount TEXT NOT NULL,
    time_ms INTEGER NOT NULL,
    claim TEXT,
    closing_sequence INTEGER
) STRICT;
CREATE INDEX unpaid_withdrawals ON withdrawals (bank) WHERE closing_sequence IS NULL;

-- For a payout that a pain.001 file pays: how many payout notes its withdrawal had when the payout was recorded.
ALTER TABLE payouts ADD COLUMN file_note_count INTEGER;
CREATE INDEX payouts_by_time ON payouts (created_ms);
-- The periods of this database's files, none of which overlap. sequence is the anchor that has the period and file_id.
CREATE TABLE payout_files (
    end_ms INTEGER PRIMARY KEY,
    start_ms INTEGER NOT NULL,
    file_id BLOB NOT NULL DEFAULT (randomblob(12)),
    needs_anchor INTEGER NOT NULL DEFAULT TRUE,
    sequence INTEGER
) STRICT;
CREATE INDEX unanchored_payout_files ON payout_files (end_ms) WHERE needs_anchor;

-- For the role 'service': its scopes, between spaces. Its password_hash is the hash of its token.
ALTER TABLE officers ADD COLUMN scopes TEXT NOT NULL DEFAULT '';

-- The rows of each batch that has needed a checker. The reference is their hash.
CREATE TABLE deposit_batches (reference TEXT PRIMARY KEY, encoded_rows BLOB NOT NULL) STRICT;
