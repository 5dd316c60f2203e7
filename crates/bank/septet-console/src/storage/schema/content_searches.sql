-- The signed answers to each search for a person. A bank may be unable to repeat its answer, so unlike other results
-- they must outlast a change of the result key and a restore.
CREATE TABLE person_answers (
    order_id TEXT NOT NULL,
    bank INTEGER NOT NULL,
    answer BLOB NOT NULL,
    PRIMARY KEY (order_id, bank)
) STRICT;

-- The index now has the cases of a signed batch's rows too.
INSERT OR IGNORE INTO unindexed_proposals SELECT order_id FROM proposals;
