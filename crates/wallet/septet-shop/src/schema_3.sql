-- The newest block that the monitor had seen when it stored a payment. A restart that loses a payment loses that block.
DROP TABLE searched_prefix;
CREATE TABLE block_position (id INTEGER PRIMARY KEY CHECK (id = 0), content BLOB NOT NULL) STRICT;
PRAGMA user_version = 3;
