# A restart discards uncertified blocks that only one or two stores hold

Status: open

- **Found by:** a model fixing the restart from ledger copies.
- **Symptom:** With five lost consensus logs and at most two current stores, the payments after the last surviving certificate are lost, even if acknowledged. The holder logs their sequence numbers.
- **Cause:** Stores keep no proofs, so two honest holders look the same as two banks that invented the blocks.
- **Fix:** None. The threshold fell from five stores to three; a lower one would let two banks forge payments. Importing a wallet's certificate would prove the blocks, but no command does that.
- **Test:** `known_issue_keeps_a_payment_that_two_stores_hold_without_its_certificate`.
