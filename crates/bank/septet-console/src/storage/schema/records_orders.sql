-- The other banks' statements in the order of their arrival, for a console that cannot reach their author.
-- A reader's cursor is the number and the nonce, so a number that is reused after a restore matches no old cursor.
CREATE TABLE relayed_statements (
    author INTEGER NOT NULL,
    number INTEGER NOT NULL,
    nonce INTEGER NOT NULL DEFAULT (random()),
    signed_statement BLOB NOT NULL,
    PRIMARY KEY (author, number)
) STRICT, WITHOUT ROWID;

-- How far this console has read the statements of author at another bank's console.
CREATE TABLE relay_cursors (
    relay INTEGER NOT NULL,
    author INTEGER NOT NULL,
    cursor BLOB NOT NULL,
    PRIMARY KEY (relay, author)
) STRICT, WITHOUT ROWID;

CREATE INDEX orders_by_lifted_freeze ON orders (lifts) WHERE lifts IS NOT NULL;

-- Orders expire by the same clock as the console's other time limits.
DROP VIEW order_states;
CREATE VIEW order_states AS
SELECT
    *,
    iif(
        unexpired_status IN ('draft', 'pending', 'rejected') AND approval_deadline_ms < get_time_ms(),
        'expired',
        unexpired_status
    ) AS status
FROM orders;
