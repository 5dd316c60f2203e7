# A successor registers the owner of a frozen account without a warning

Status: open

- **Found by:** a model testing a bank's replacement.
- **Symptom:** `customer register` succeeds without `frozen_owner`. By reading, so does a console that has started empty or lost its result key.
- **Cause:** `count_frozen_accounts` considers only accounts with a known identity.
- **Evidence:** Seen in 2 of 2 runs on 0.4.0.
- **Lead:** Ask for a confirmation while any account with a missing identity is frozen.
- **Test:** `tests/cases/successor_registers_owner_of_frozen_account.sh`, expected to fail.
