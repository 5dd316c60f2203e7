# A cut-off bank opens an account for a frozen customer

Status: fixed

**Found.** A model testing the console's records partitioned one validator, had the other banks freeze its customer, and
registered that person again without a confirmation.

**Cause.** The check for frozen accounts read whichever checkpoint the bank had. The existing wait for a current ledger would not
have sufficed, because it compared a block's time with the machine's clock.

**Fix.** `wait_for_current_ledger` asks all seven validators for their heights, and returns when five ready ones are not ahead of
the own ledger. Any five include an honest signer of each earlier checkpoint, and a bank that overstates its height only fails to
count. Waiting for one new block was rejected: a validator that is catching up shows new blocks too. Registrations of a known
identity number, payouts, rejections and the freeze badges use it. It costs one round trip to the fifth-nearest bank, and those
actions are unavailable while the console reaches fewer than five validators. Other banks see the status requests.

**Test.** `stores_no_second_account_without_current_ledger`.
