# `recovery import-certificate` refuses a certificate whose checkpoint is above the store

Status: open

- **Found by:** a model testing the all-bank restart.
- **Symptom:** A payee's certificate of the last unproven entry, fetched 3 s after the store was copied, was refused, although the guide and the help promised that it works. The payer's certificate worked.
- **Cause:** Peers accept blocks only under a certified checkpoint that those blocks reproduce. A later checkpoint proves the entries, but it also depends on the lost blocks in between, so no bank can reach it, and it does not authenticate the boundaries of the stored blocks.
- **Fix:** Partial. The error, the help and the guide now say which certificates work. Operators who trust the holder can keep the entries without a certificate, by restoring its copy at two more banks.
- **Attempt:** A later certificate proves entries, so a prototype rebuilt the blocks from a store's entries, one block for each time. Of four entries it reproduced three: a payment was rejected with `unknown_anchor`, because an empty block had made its anchor. A queued freeze, which is no entry yet, was lost.
- **Rejected:** Accepting the holder's own blocks if their entries are proven. In the same experiment, a store with one more queued freeze had the same `ledger_root`, and executed that freeze later. State transfer verifies no approvals, so one bank could freeze an account. A sound version needs a second kind of state transfer that verifies uncertified blocks in full, and agreement on one of several variants. That is a larger risk than this refusal, which loses nothing by itself.
- **Why no fix exists:** It needs five lost disks, which is beyond two faulty banks. A copy of all of `data/` has the consensus log and the batches, which prove the blocks without a certificate, and the guide asks for that.
- **Test:** `names_the_certificates_that_can_replace_one_above_the_store`. `keeps_the_uncertified_payment_of_a_copy_that_three_banks_restore` covers the way out. `known_issue_imports_a_certificate_whose_checkpoint_is_above_the_store` shows what remains.
