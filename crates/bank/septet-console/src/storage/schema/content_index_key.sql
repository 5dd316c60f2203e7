-- Identifies the hashing key of `target_index`. It is empty until a console has scheduled all orders under that key.
CREATE TABLE target_index_key (key_id BLOB NOT NULL) STRICT;
