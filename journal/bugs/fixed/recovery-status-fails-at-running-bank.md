# `recovery status` fails at a running bank

Status: fixed

**Found.** A model reading the upgrade from 0.1.0. Its step 2 starts the banks, and then takes an epoch from `septet recovery status`, which failed with `is in use by another process`.

**Cause.** The command read the consensus log itself, and so needed the validator's lock.

**Fix.** If the lock is held, the command asks the validator. That answers once it has opened its store, ready or not. The step also says now that `recovery restart` needs a stopped validator.

**Cost.** One more request type.

**Test.** `shows_the_epoch_of_a_running_validator`.
