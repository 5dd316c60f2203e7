# A console and its standby give one number to two requests

Status: fixed

- **Found by:** a model testing failovers.
- **Symptom:** After a failover, a checker approved a number and credited another customer.
- **Cause:** Both consoles continued their numbers at the time of the same block.
- **Fix:** After a console's first run, each number is the block time in seconds with 18 random bits. Two requests of the same second collide with a probability of 4 in a million. A start continues at the next second: without that, `reuses_no_request_number_after_second_restore` got a lower number than the lost one.
- **Rejected:** A random offset for each start lets two ranges meet as they grow. A digest of the transfer in `approve` changes every program.
- **Cost:** Numbers have 16 digits.
- **Test:** `gives_copies_of_a_database_other_numbers_in_the_same_block`. The original case is `standby_console_reuses_request_number.sh`.
