# An unchanged proposal conflicted on its time of service

Status: fixed

A model testing the commands repeated `order propose` without `--served`. It failed for a case number with a no-break space, and
after 50 later orders with the same document.

The command searched the preview's overlaps for its first run. `served_ms` is now optional, and the console, which knows the
repetition, keeps the earlier time.

Test: `recovers_orders_without_retracted_reviews_or_late_approval_times` (tests/console/order_decisions.rs).
