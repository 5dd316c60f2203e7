-- The console key under which the feed was read. Under any other key it is read again, with its new signatures.
ALTER TABLE peer_cursors ADD COLUMN console_key BLOB;

CREATE INDEX relayed_statements_by_content ON relayed_statements (author, signed_statement);
