CREATE INDEX deposits_by_operation ON deposits (operation_id);

-- Bytes 8 to 15 of an id are the hash of the reference's letters and digits.
DROP INDEX recovered_deposits_by_id;
CREATE INDEX recovered_deposits_by_hash ON recovered_deposits (substr(deposit_id, 17, 16));
