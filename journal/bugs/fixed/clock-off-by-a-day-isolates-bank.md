# A clock over 24 hours off isolated its bank

Status: fixed

- **Found by:** a model testing the commit path.
- **Symptom:** The bank connected to no peer, and reported no clock correction.
- **Cause:** The handshake refused timestamps beyond 24 hours.
- **Fix:** It accepts any timestamp. Both ends confirm fresh ephemeral keys, which is what prevents a replay.
- **Test:** `connects_a_bank_whose_clock_is_a_year_off`.
