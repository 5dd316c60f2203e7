# A court's package could not be opened

Status: fixed

A model testing reveals restarted one custodian while two others sent bad shares. The package downloaded without a warning, and
had four valid shares.

The relay cannot judge answers, yet it stopped retrying 0.6 s after the fifth. It now retries for at least 15 s. A bank that stays
silent is named in the file's name and by the command, and the court's error names the cheating and the silent banks. Refusing
such a package would let one bank withhold every result. The cost: a download takes 15 s longer while a custodian is down.

Tests (septet-node, custodian): `relays_the_response_of_a_bank_that_fails_many_attempts`, and the assertions on silent banks in
the test of the court's key.
