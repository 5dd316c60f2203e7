# A bank that sends bad shares is not always named on the ledger

Status: open

- **Found by:** a model testing faulty banks, and one reading the journal.
- **Symptom:** If a resharing completes before the evidence about a statement commits, the ledger rejects it, and suspends the honest accuser for 60 s. By reading, an oversized, undecodable or late chunk names nobody either.
- **Cause:** `find_key_set` has only the current epoch's sharing of a monthly key. The other chunks [are no evidence](../fixed/unsigned-evidence-fills-every-ledger.md), or arrive after the result.
- **Evidence:** The first was seen in 2 of 2 runs on 0.4.0.
- **Lead:** Keep the previous epoch's monthly key sets for evidence.
- **Test:** `tests/cases/resharing_voids_evidence_of_bad_statement_shares.sh`, expected to fail. It is a race, and so is marked as intermittent.
