# `recovery import-certificate` refuses a certificate whose checkpoint is above the store

Status: open

- **Found by:** a model testing the all-bank restart.
- **Symptom:** A payee's certificate of the last unproven entry, fetched 3 s after the store was copied, was refused, although the guide and the help promised that it works. The payer's certificate worked.
- **Cause:** Peers accept blocks only under a certified checkpoint that those blocks reproduce. A later checkpoint proves the entries, but it also depends on the lost blocks in between, so no bank can reach it, and it does not authenticate the boundaries of the stored blocks.
- **Fix:** Partial. The error, the help and the guide now say which certificates work. Keeping the entries would need a new kind of root, whose blocks the banks rebuild from proven entries. It was not attempted.
- **Test:** `names_the_certificates_that_can_replace_one_above_the_store`. `known_issue_imports_a_certificate_whose_checkpoint_is_above_the_store` shows what remains.
