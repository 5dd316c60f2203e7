# An unknown or bracketed time zone gives another deadline

Status: fixed

**Found** by a model using the command line. With a mistyped `TZ`, the time library falls back to UTC. It also ignores the zone of `17:00[Asia/Tokyo]` when it parses a local
time, and it moves a time that the clocks skip or repeat.

**Fix.** `parse_time`, which the page and the command share, splits the text into date, time, offset and zone, and accepts it only if they name exactly one instant. The API takes
milliseconds. A console does not start in an unknown zone, so that its operator learns of it before an officer does. A machine that selects no zone has UTC, as in the C library.

**Tests.** Those of `time.rs`, and the tests of deadlines in tests/browser/test_order_pages.py.
