# Review of the books and the courts' batches

A model that had not written this code read it for money that is paid or credited twice, or never. Each find below was seen on the unchanged program before its fix.

## Finds

| Find | Fix | Test |
|---|---|---|
| A console never became ready after a restart that lost blocks, if a batch of deposits was waiting for a checker. It parsed the reference of every request other than a deposit as a withdrawal's. | The queries name payouts and returns. | `console_keeps_state_of_lost_blocks` |
| Every payout told its officer to pay, and was also in the pain.001 file. So were the payouts of earlier releases, which were all paid by hand. | `pays_by_file` selects one way, and each payout stores it. | `fast_clock_delays_payout_file`, `puts_no_payout_into_two_files` |
| A file had a payout whose return was waiting for a checker. The maker had truthfully confirmed it as unpaid, so the customer would get both. | The export fails until the return is decided. Leaving the payout out would lose it after a rejection. | `puts_no_payout_into_two_files` |
| Two overlapping periods had the same payouts. | The console stores the periods, and refuses an overlap. | The same |
| A second download of a period had another `MsgId` after a return or a restore, so a payment system would pay the other payouts again. | The id depends only on the period. | The same |
| A checker settled a payout as not sent at a restored console, which put it into a later file. The first database, as after a switch back from a standby, still exported it in the earlier period. | A payout stores the number of its withdrawal's payout notes. A later settlement or return note on the ledger keeps it out of the file. | The same |
| A clock that was an hour fast put a payout into the file of an hour later. A clock a year fast would delay it by a year. | Such a payout has the newest block's time. | `fast_clock_delays_payout_file` |
| A later reading: a checker could settle a payout of release 0.3.0 whose beneficiary is no account. It went into a file, and the export of its whole period then failed. | The checker is told to pay it by hand. | `puts_no_payout_into_two_files` |

The console does not refuse a gap between periods. After a restore it would then demand a file that the payment system already has. A gap can be exported later, and an overlap cannot be undone.

## Periods that a restore has lost

A restore lost the stored periods, so a file that overlapped a lost one had the same payouts under another `MsgId`. And if a checker's settlement committed its note and that database was then lost, the first database left the
payout out of its file, still showed it as paid, and offered no way to settle it.

| Option | Fault |
|---|---|
| A public note for each exported payout | It doubles the bank's notes, and a note has no room to say which file has the payout |
| Two public notes for a period | A note has 60 free bits, which leaves 16 to pair a start with its end. A year of hourly files has a false pair with a probability of about 1% |
| Anchor the period, and refuse an overlap with it | A standby can export a period in which the first database has payouts that the standby lacks. After a switch back, no file could have those |
| **Anchor the period, and reopen the payouts in another database's period** | Chosen. An overlap is then harmless, so two consoles need no rule for which of them wins |

A console releases a file after it has read its own anchor, and so every earlier one. Of two databases that export one payout, the one with the later anchor has therefore reopened it. A later settlement reopens a payout too.
An anchor under a lost result key can have any earlier period, so it reopens every payout outside the database's own files. A restart of the ledger makes the console anchor its newest periods again. [A later review](console-final-review.md) tested that restart, and found a fault.
The cost is one anchor for each file, and a checker's finding for the payouts between the backup's last file and the backup. `puts_no_payout_into_two_files` failed before the change, with a payout in a second file.

## A rejected batch with credited rows

A console accepted the rejection of a batch despite an approval's note if a row had become invalid, because the request could otherwise never be decided. The note is now final: a repeated approval credits the valid rows and
names the others. `rejects_no_batch_whose_approval_has_begun` failed before the change.

## What reading did not break

No new test covers these.

| Subject | Reason |
|---|---|
| A batch that one console approves and another rejects | The approval reads the bank's actions after its note, and the rejection looks for the note after its anchor. At most one reports success. |
| Repeated, overlapping and interrupted batches | The ledger accepts each row's deposit id once. Only new rows count against the daily limit, and recovered rows count against every maker's. |
| A revoked service token after a restore | Disabling fires the trigger that anchors the username, and the console reads its anchors before it serves. An anchor under a lost result key disables every account. |
| Scopes | No scope gives the permission to approve, to reject, to request a return or to view results. |
| A claim from both the ledger and the customer | Both open the same commitment, and lead to the one payout note of that withdrawal. A ciphertext that does not open it gives no claim. |
| Cursors | A console that does not know a restart yet returns a cursor without it, which a later call refuses. |
| Positions | The shares round running sums, so they add up to the supply, and the net payments to zero. Burns and seizures are in neither. |

Not examined: whether a console can read a withdrawal that is encrypted to its new result key before it has installed that key. The customer would then have to bring the claim.

## The court's signature

| XEdDSA | `ResultSecretKey::sign` | Consequence |
|---|---|---|
| The signer forces the public key's sign bit to 0, and the verifier derives the Edwards key. | The file has the Edwards key, and the verifier compares its Montgomery form. | Both `A` and `-A` count for the court. The challenge hashes the key, so a signature under one gives none under the other. |
| The verifier accepts an `s` that is not reduced. | Verification is strict, and the key must have prime order. | Nobody else can make a second encoding, on which "at most once" depends. |
| The nonce hashes the scalar, the message and 64 random bytes. | It hashes a domain-separated hash of the scalar, and the message. | Signing a batch again gives the same file, which the banks recognize as a repetition. As with any deterministic Ed25519, a hardware fault during a second signing can reveal the scalar. |

The signer derives the public key from the scalar in each call, so no caller can have one message signed under two keys.

The XEdDSA specification says only that one key pair can serve both algorithms "in some situations". The documentation of `ed25519-dalek` refers to Thormarker, "On using the same key pair for Ed25519 and an X25519 based KEM"
(IACR ePrint 2021/509), and still advises separate keys. We could not open that paper, so we have not checked that its proof covers HPKE's DHKEM, or a nonce prefix that derives from the scalar.
The court uses its scalar only in HPKE, which hashes the shared secret and never shows it. We found no attack. The threat model states the assumption, and advises a second key.
