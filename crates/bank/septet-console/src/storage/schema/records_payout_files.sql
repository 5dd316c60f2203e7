-- The file that has each payout, and the files of other databases.

-- A file's start_ms precedes the requested one if it has payouts that earlier files have left out.
ALTER TABLE payout_files ADD COLUMN requested_start_ms INTEGER NOT NULL DEFAULT 0;
-- The number of payouts that the file had at its anchor.
ALTER TABLE payout_files ADD COLUMN payout_count INTEGER NOT NULL DEFAULT 0;
-- Release 0.4.0 stored neither of these. Its audit log has the files that it released.
ALTER TABLE payout_files ADD COLUMN debtor_account TEXT;
ALTER TABLE payout_files ADD COLUMN is_released INTEGER NOT NULL DEFAULT FALSE;

-- The newest of this database's files that has the payout. A settlement as not sent clears it.
ALTER TABLE payouts ADD COLUMN file_end_ms INTEGER;
UPDATE payouts SET file_end_ms = (
    SELECT iif(start_ms <= created_ms, end_ms, NULL) FROM payout_files WHERE end_ms > created_ms ORDER BY end_ms LIMIT 1
) WHERE file_note_count NOTNULL;
CREATE INDEX payouts_by_file ON payouts (file_end_ms, created_ms) WHERE file_note_count NOTNULL;

-- The payouts that their file pays, or the next file if file_end_ms is NULL.
CREATE VIEW file_payouts AS SELECT * FROM payouts
WHERE file_note_count NOTNULL AND NOT is_returned AND +sequence >= 0
    AND +sequence NOT IN (SELECT sequence FROM open_payouts);
UPDATE payout_files
SET requested_start_ms = start_ms, payout_count = (SELECT count(*) FROM file_payouts WHERE file_end_ms = end_ms);

-- The files that a second or a lost database has anchored, in the order of their anchors.
CREATE TABLE foreign_payout_files (
    file_number INTEGER PRIMARY KEY,
    file_id BLOB NOT NULL UNIQUE,
    start_ms INTEGER NOT NULL,
    end_ms INTEGER NOT NULL
) STRICT;

-- For the return of a withdrawal: the MsgId of the newest file of which its maker has confirmed that it does not pay.
CREATE TABLE unpaid_file_confirmations (reference TEXT PRIMARY KEY, message_id TEXT NOT NULL) STRICT, WITHOUT ROWID;

-- A restore and a restart of the ledger may together have lost every trace of the payout of an earlier withdrawal.
ALTER TABLE console_state ADD COLUMN first_traceable_sequence INTEGER NOT NULL DEFAULT 0;
