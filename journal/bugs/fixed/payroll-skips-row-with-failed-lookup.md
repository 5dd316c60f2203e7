# A payroll skips a row whose payee is `#N/A`

Status: fixed

**Found.** A model testing the wallet saw that row skipped as a note among requests, and as a total with the memo "Lump sum".

**Cause.** Any row without a payee could be a note, and any of its cells could label a total.

**Fix.** An error value is an invalid payee, and a payment's memo is no label. A skipped row that has the form of a payment needs the total: a note among payments without amounts, or a named total of one payment.

**Test.** `skips_no_payment_whose_payee_is_missing` and `confirms_a_note_among_requests_without_amounts`. The original case was `payroll_skips_row_with_failed_lookup.sh`.
