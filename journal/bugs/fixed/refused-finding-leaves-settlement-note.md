# A refused finding left a settlement's note

Status: fixed

- **Found by:** a model testing settlements.
- **Symptom:** A `not_sent` finding was refused for an unknown beneficiary. After a restart, the console reported it as an earlier settlement.
- **Cause:** The console checked the beneficiary only after it had committed the note.
- **Fix:** It checks before that too, at the cost of one database read.
- **Test:** `notes_no_settlement_for_an_unknown_beneficiary`.
