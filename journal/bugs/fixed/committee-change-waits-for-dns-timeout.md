# A committee change waited for the resolver's timeout

Status: fixed

- **Found by:** a model testing [the fix for DNS outages](committee-change-in-dns-outage-halts-ledger.md).
- **Symptom:** With name servers that did not answer, a committee change stopped the ledger for 15 to 36 s.
- **Cause:** A new process used its predecessor's addresses only after its own first lookup had failed.
- **Fix:** It starts with those addresses.
- **Cost:** If a bank moved during the change, one dial goes to its old address.
- **Test:** `offers_inherited_addresses_before_the_first_lookup_ends` (septet-link).
