-- The person whose accounts an order asks for. It arrives with the proposal.
ALTER TABLE orders ADD COLUMN person BLOB;

-- The answers to such orders that the audit log has, so that a repeated request adds no entry.
CREATE TABLE logged_answers (
    digest TEXT NOT NULL,
    recipient TEXT NOT NULL,
    PRIMARY KEY (digest, recipient)
) STRICT, WITHOUT ROWID;
