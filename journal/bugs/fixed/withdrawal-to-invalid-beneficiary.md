# A withdrawal to an invalid beneficiary loses its money

Status: fixed

**Found** by a model in a treasurer's role. `withdraw --beneficiary 'not an IBAN'` committed, the console said to pay it, and no
procedure returned the money.

**Fix.** One parser for wallet, shop and console, and returns. See [the design](../../transfer-decisions.md).

**Tests.** Those of `septet-ledger/src/beneficiary.rs`, `pays_withdraws_and_proves_a_payment`, and `crates/septet/tests/console/returns.rs`.
