# A search misses a record that exists

Status: fixed

**Found** by a model in a browser. An id or a reference with a final stop or `0x`, the start of an address as a page prints it, and `Müller,Anna` found nothing. A mistyped address
in a result looked like an absent account. A date found only the audit entries whose detail had that date.

**Fix.** All searches share [one interpretation](../../console-search.md#ids-addresses-and-references-in-search-text) of their text.

**Tests.** The searches of tests/browser/test_order_pages.py, `check_result_pages` in test_orders.py, and those of `matching/`.
