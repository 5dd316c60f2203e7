# Banks' own payments shrink the cover

Status: open

A model reviewing the reads calculated it. Two banks that add 5,000 payments/s to 3,000 leave 3,840 others in a window of 10,240.

No wallet can discount them, because payments are anonymous. Windows three times as large would cover the ledger's peak rate. They would triple each bank's work for a note, and released wallets and
banks accept only the present size, so we did not try it. The delays are not affected: they count time, and added payments can only turn them on.

`known_issue_window_has_enough_payments_of_others` shows it.
