# A converted wallet repeated a 0.1.0 payment that its history lacked

Status: fixed

**Found** by a model testing the fixes. The payment was pending at the conversion, or followed the converted backup.

**Cause.** Only the history at the conversion counted as paid by 0.1.0.

**Fix.** The pending payments, and all that the first sync finds, count too.

**Test.** `suspects_the_payments_that_the_first_sync_of_a_converted_file_finds` for the backup. Only a script with version 0.1.0
has shown the pending payment.
