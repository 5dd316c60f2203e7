-- The period of a statement order.
ALTER TABLE orders ADD COLUMN period_start_ms INTEGER;
ALTER TABLE orders ADD COLUMN period_end_ms INTEGER;
