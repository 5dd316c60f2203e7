-- The relays that have served a rejection or a withdrawal under a console key that its author has replaced.
CREATE TABLE former_key_statements (
    author INTEGER NOT NULL,
    statement_hash BLOB NOT NULL,
    relay INTEGER NOT NULL,
    PRIMARY KEY (author, statement_hash, relay)
) STRICT, WITHOUT ROWID;
