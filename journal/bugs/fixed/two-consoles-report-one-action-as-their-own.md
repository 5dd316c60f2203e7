# Two consoles of one bank both pay a withdrawal, or both report a deposit as new

Status: fixed

**Found.** A model testing the console saw two racing deposits both return `is_repeat: false`. Another sent one claim to a console and its standby, under the newest rules, and both said to pay.
One console serializes such requests in a transaction, so it takes two consoles.

**Cause.** Both submitted the same bytes, and the ledger answered both with one entry. The deposit was credited once, but two officers were told to pay.
Anchors, which rule version 1 lacks, exposed a second console only if one of them fell between a payout's opening and its completion.

**Fix.** Each console process mixes a random salt into the nonces of its Ed25519 signatures. An entry's hash includes the signature, so it shows which process
was first. For any other, the deposit is a repeat and the payout is uncertain. Verification and all formats are unchanged.

**Cost.** One more query and signature for a new deposit, and two queries for a payout.

**Tests.** `reports_a_payout_and_a_deposit_of_two_simultaneous_consoles_once`. `reports_one_of_simultaneous_identical_deposits_as_new` covers one console, and passed before the fix.
