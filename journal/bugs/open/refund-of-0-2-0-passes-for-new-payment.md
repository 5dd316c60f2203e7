# A refund of 0.2.0 can pass for a new payment

Status: open

- **Found by:** a model reading the journal.
- **Symptom:** One in 65,536 refunds of 0.2.0 is not recognized as a payment of that release, so an old copy of a shop can refund more than the sale.
- **Cause:** [Those payments have no names](../fixed/payments-of-earlier-versions-lack-names.md).
- **Evidence:** Only read, and not reproduced.
- **Test:** None.
