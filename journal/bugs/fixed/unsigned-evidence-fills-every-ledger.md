# Rejected evidence filled every ledger

Status: fixed

A model testing the execution rules renamed a bank, and then sent 4 MB blames against it with a signature of zeros. Each stayed in
the block log, and none suspended its sender.

That rejection shared the code `invalid_evidence`, which the executor records. From rule version 3 it is `inadmissible_evidence`,
which is not recorded, and so is a chunk of more than 1,024 shares. The size is checked in execution and not in decoding, because
old blocks with larger chunks must still decode. The cost: a custodian that signs an oversized chunk is not named on the ledger,
as if it had sent bytes that do not decode.

Test: `records_no_unsigned_or_oversized_evidence` (septet-store), which also shows that version 2 records both.
