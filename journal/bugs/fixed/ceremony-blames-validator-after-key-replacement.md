# `ceremony run` blames the validator after its bank has replaced a key

Status: fixed

**Found.** A model testing the banks reported a misleading error. Two minutes after a new console key, a running `ceremony run` failed with
"this bank's validator does not answer", although the validator was ready.

**Cause.** The command read its bank's keys and addresses once. The bank's processes start again at a change, and the command did not.

**Fix.** It checks the bank's directory every second, and starts again when the bank's committee entry or its approval key has changed. All its state derives from the ledger.

**Cost.** After such a change it verifies the earlier contributions again.

**Test.** `follows_the_ceremony_after_its_console_key_is_replaced`.
