-- What each hold had caught at each balance order that this console has decrypted. The ledger forgets a hold that has ended.
CREATE TABLE caught_amounts (
    hold_id BLOB NOT NULL,
    sequence INTEGER NOT NULL,
    account_id BLOB NOT NULL,
    amount TEXT NOT NULL,
    time_ms INTEGER NOT NULL,
    PRIMARY KEY (hold_id, sequence)
) STRICT, WITHOUT ROWID;
CREATE INDEX caught_amounts_by_sequence ON caught_amounts (sequence, account_id);
