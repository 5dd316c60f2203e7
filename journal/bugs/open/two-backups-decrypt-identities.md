# A key backup and a console backup decrypt later identity records too

Status: open

- **Found by:** a model reading the known issues.
- **Symptom:** Whoever has both, and the passphrase, decrypts the bank's identity records on the ledger without an order, including those of later customers.
- **Cause:** One lasting `identity_secret` opens every record.
- **Evidence:** Only read, and not reproduced.
- **Lead:** Encrypt without that secret, and recover the customers after the last backup by an identify order.
- **Test:** None.
