-- Makers' submissions of the order form, so that a restart does not lose them.
CREATE TABLE saved_inputs (input_id TEXT NOT NULL UNIQUE, input BLOB NOT NULL) STRICT;
