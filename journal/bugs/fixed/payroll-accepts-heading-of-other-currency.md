# A column headed `amount (￥)` was paid in euros

Status: fixed

A model testing payrolls tried currency signs outside our list of them. The heading now may have only letters, digits, common punctuation and the
ledger's own symbol.

Test: `reports_each_invalid_row`.
