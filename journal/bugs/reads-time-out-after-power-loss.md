# Wallets' reads timed out after a power loss at all banks under load

Status: open

- **Found by:** a model's checker of [a record at 3,000 payments/s](../history-checker.md#a-record-at-the-full-rate).
- **Symptom:** After three power losses at all banks in a row, payments were certified within 0.5 s again from second 1,240. A `sync --full` that began at second 1,239 failed after 22 s with `unavailable`, with no answer from any bank.
  A `pay` failed with it, and commands succeeded again from second 1,262. A shop had the same error after the previous such power loss. No answer was wrong.
- **Cause:** Unknown. One validator's log shows none. A run with the same faults at 750 payments/s had no such failure.
- **Fix:** None was attempted.
- **Test:** None. It has shown only at the full rate, with 4 million payments of history.
