# A restart cannot keep uncertified blocks that only one or two stores hold

Status: open

- **Found by:** a model fixing the restart from ledger copies.
- **Symptom:** With five lost consensus logs and at most two current stores, the restart discarded the payments after the last surviving certificate, even if they were acknowledged.
- **Cause:** Stores keep no proofs, so two honest holders look the same as two banks that invented the blocks.
- **Fix:** Partial. The holder no longer discards entries: it exits and names them. Every acknowledged payment has a certificate at its client, and `septet recovery import-certificate` makes the restart keep the blocks up to it. Only `septet recovery discard` loses them. Without a client's certificate, the operators can keep them only by trusting the holder, and restoring its copy at two more banks.
- **Attempt:** With a threshold of two stores, the known-issue test kept its payment. But the restart then no longer refused a payment that two banks had added to their stores without a proof, so the change was dropped.
- **Why no rule can keep them:** In one history, five banks acknowledge a payment and two stores survive with its block. In another, two faulty banks append a block with an unproven payment to their stores, which needs no key. The five other banks have the same disks in both, and receive reports and blocks of the same form. A rule that keeps the first payment keeps the second, and lets two banks create money. The known-issue test and `keeps_no_payment_that_two_banks_add_to_their_stores` run these two histories.
- **Rejected:** Syncing the certificate before the acknowledgement does not help: that can wait for five stores at most, and those can be the lost ones. A stored finalization proves a block's digest, but not the store's operations, because the store omits batch headers and rejected operations. Keeping those as well would be sound. The consensus log and the batch logs already hold exactly that, and a restart uses them, so a copy of all of `data/` has it, and the guide asks for that. Keeping it in the store too needs a new synced file and a second way to supply blocks for execution, and was not built.
- **Cost:** A restart from one or two copies that were made under load needs one more command.
- **Test:** `stops_at_an_unproven_payment_and_keeps_it_with_its_certificate`, `keeps_the_uncertified_payment_of_a_copy_that_three_banks_restore`, `restarts_from_a_ledger_copy_that_ends_with_uncertified_blocks` and `changes_only_a_sealed_store_and_keeps_its_certified_blocks`. `known_issue_keeps_a_payment_that_two_stores_hold_without_its_certificate` shows what remains.
