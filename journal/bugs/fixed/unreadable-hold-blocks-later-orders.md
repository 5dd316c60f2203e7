# A console recorded no further order while it could not read one hold

- **Found by:** a model testing archive outages.
- **Symptom:** later freezes stayed `approved`, and reveals got no result.
- **Cause:** a validator gets unreadable entries from its peers only for the queries that `list_required_entries` knows, and that lacked `GetOrderOutcomes`.
- **Fix:** it names the entry after the order's.
- **Test:** `answers_from_fetched_entries_before_the_backfill` (septet-store). The original case is `unreadable_hold_blocks_all_later_orders.sh`.
