# A batch that is signed in two formats executes twice

Status: fixed

**Found.** A model reviewing the fixes to lists signed one hold of 400.00 with release 0.4.0, and again with the same arguments after the upgrade. The ledger held 800.00. No release had this bug.

**Cause.** Signing again gave the same file, whose hash identified the batch. [Format 2](../../list-versions.md) gives another file, and a console even asks for it when it refuses format 1.

**Fix.** Batches with equal signed content are one instruction. The intake names the earlier order, and a bank approves only one of the two. Only orders with the same kind, case and deadline are loaded for the comparison.

**Rejected.** Signing in format 1 whenever both rules agree. A batch that 0.4.0 had misread would still execute twice.

**Cost.** To correct a misread batch that has executed, the court lifts it and signs a list or a deadline that differs.

**Test.** `executes_a_batch_once_if_it_is_signed_in_two_format_versions`.
