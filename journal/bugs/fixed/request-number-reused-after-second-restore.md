# A second restore reuses request numbers

Status: fixed

**Found.** A model testing the console's records approved a number that it had read before a restore, and credited another
deposit.

**Cause.** Numbers continued at the machine's time in seconds, which more than one request per second overtakes.

**Fix.** They continue at the time in milliseconds of a block that was certified after the start. A reuse now needs over 1,000
stored requests per second on average between two restores. The numbers have 13 digits after a restore.

**Test.** `reuses_no_request_number_after_second_restore`.
