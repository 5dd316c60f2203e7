# An unnamed payment counted as ended before its command had ended

Status: fixed

**Found** by a model testing the wallet.

**Symptom.** `pay` got SIGTERM while it waited for the hosts after its output. Its repetition paid again.

**Cause.** The command acknowledged the payment, and then waited for up to 12 s. It could also still fail in closing the wallet.

**Fix.** The acknowledgement is the last step. From then on the process ignores SIGHUP, SIGINT and SIGTERM, and an error is only a notice. SIGKILL or a power loss between that write and the exit [remains](../open/pay-killed-in-its-exit.md).

**Test.** `repeats_no_payment_whose_command_was_killed_after_its_output`, and the case `pay_interrupted_after_output_pays_twice.sh`.
