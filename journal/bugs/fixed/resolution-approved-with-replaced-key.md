# `resolution approve` signs with a replaced key

Status: fixed

**Found.** A model testing the banks suspected it. If the ledger lists a bank's new approval key while its console is down or behind, the command succeeds,
and `submit` later calls that approval invalid.

**Cause.** The command read `approval.key`, which only the console and the proposer's own `submit` replace.

**Fix.** If the machine has a staged approval key, other than the one that the resolution proposes, the command waits until its bank's ledger is current, by the console's
rule, and installs the key that it lists.

**Cost.** While such a key is staged, also from an abandoned proposal, an approval needs the bank's validator and five ready ones. Otherwise it fails after 30 s.

**Test.** `approves_resolution_with_the_key_that_the_ledger_listed_while_the_bank_was_paused`.
