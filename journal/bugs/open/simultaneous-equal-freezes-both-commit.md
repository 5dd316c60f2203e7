# Two equal freezes that are approved at one moment both commit

Status: open

- **Found by:** a model [reviewing the execution of orders](../../orders-review.md).
- **Symptom:** Two banks enter one court order at the same time, and both orders commit. One lift then leaves the account frozen.
- **Cause:** A console [refuses an approval](../fixed/freeze-entered-again-freezes-twice.md) only once an equal order has five.
- **Evidence:** Only read, and not reproduced.
- **Test:** None.
