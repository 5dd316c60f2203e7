-- Decisions on transfer requests, and the returns of withdrawals.

-- For a return: the number of the withdrawal's payout notes that its maker has ruled out.
ALTER TABLE transfer_requests ADD COLUMN payout_note_count INTEGER NOT NULL DEFAULT 0;
-- For a deposit: its maker has confirmed that it repeats no deposit whose reference is unknown.
ALTER TABLE transfer_requests ADD COLUMN is_confirmed_new INTEGER NOT NULL DEFAULT FALSE;

-- A request moves here when it is approved or rejected. Earlier releases did not store decided_ms.
ALTER TABLE rejected_requests RENAME TO decided_requests;
ALTER TABLE decided_requests RENAME COLUMN rejecter TO decider;
ALTER TABLE decided_requests ADD COLUMN state TEXT NOT NULL DEFAULT 'rejected';
ALTER TABLE decided_requests ADD COLUMN decided_ms INTEGER;
ALTER TABLE decided_requests ADD COLUMN payout_note_count INTEGER NOT NULL DEFAULT 0;
ALTER TABLE decided_requests ADD COLUMN identity_key TEXT NOT NULL DEFAULT '';
-- Whether this is a rejection that no anchor has yet.
ALTER TABLE decided_requests ADD COLUMN needs_anchor INTEGER NOT NULL DEFAULT FALSE;
UPDATE decided_requests SET identity_key = derive_identity_key(reference), needs_anchor = TRUE;
INSERT OR IGNORE INTO decided_requests (request_number, kind, reference, payee, amount, maker, created_ms, decider, state)
SELECT request_number, 'payout', reference, coalesce(beneficiary, '(unknown)'), amount, coalesce(maker, '(unknown)'),
       created_ms, coalesce(checker, '(unknown)'), 'approved'
FROM (SELECT request_number, reference, beneficiary, amount, maker, created_ms, checker FROM payouts
      UNION ALL SELECT request_number, reference, beneficiary, amount, maker, created_ms, checker FROM open_payouts)
WHERE request_number NOTNULL;
CREATE INDEX rejections_by_reference ON decided_requests (kind, identity_key) WHERE state = 'rejected';
CREATE INDEX unanchored_rejections ON decided_requests (request_number) WHERE needs_anchor;

-- Rejections that only an anchor has, because their requests are newer than the backup, or approved in this database.
CREATE TABLE recovered_rejections (
    reference_hash BLOB NOT NULL,
    request_number INTEGER NOT NULL,
    decider TEXT NOT NULL,
    decided_ms INTEGER NOT NULL,
    PRIMARY KEY (reference_hash, request_number)
) STRICT, WITHOUT ROWID;

-- The checker whose finding completed an uncertain payout.
ALTER TABLE payouts ADD COLUMN settler TEXT;
ALTER TABLE payouts ADD COLUMN is_returned INTEGER NOT NULL DEFAULT FALSE;

-- Approved returns. operation_id is the deposit that credits the account.
CREATE TABLE returns (
    reference TEXT PRIMARY KEY,
    sequence INTEGER NOT NULL,
    account_id TEXT NOT NULL,
    amount TEXT NOT NULL,
    maker TEXT NOT NULL,
    checker TEXT NOT NULL,
    created_ms INTEGER NOT NULL,
    payout_note_count INTEGER NOT NULL,
    -- Whether the ledger shows that no console can pay the withdrawal out any more.
    is_effective INTEGER NOT NULL,
    operation_id TEXT NOT NULL REFERENCES operations
) STRICT;
CREATE INDEX returns_by_sequence ON returns (sequence);

-- Release 0.3.0 listed each payout that a former operator had noted as paid. These rows have only what the ledger has,
-- from which a claim opens the payout again. The other rows must stay numbered without a gap.
CREATE TEMP TABLE payout_numbers (old_number INTEGER PRIMARY KEY, new_number INTEGER);
INSERT INTO payout_numbers
SELECT payout_number, row_number() OVER (ORDER BY payout_number) FROM payouts WHERE payer IS NOT '(former operator)';
DELETE FROM payout_numbers WHERE old_number = new_number;
DELETE FROM payout_search WHERE rowid IN (
    SELECT payout_number FROM payouts WHERE payer = '(former operator)' UNION SELECT old_number FROM payout_numbers
);
DELETE FROM payouts WHERE payer = '(former operator)';
UPDATE payouts SET payout_number = -new_number FROM payout_numbers WHERE payout_number = old_number;
INSERT INTO payout_search (rowid, terms)
SELECT -payout_number, format_text_terms(reference) || ' ' || format_text_terms(beneficiary)
FROM payouts WHERE payout_number < 0;
UPDATE payouts SET payout_number = -payout_number WHERE payout_number < 0;
DROP TABLE payout_numbers;
