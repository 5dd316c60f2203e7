# Two wallets whose links led to one directory shared their records

Status: fixed

**Found** by a model testing the wallet.

**Symptom.** Converting the second wallet from 0.3.0 deleted the records of the first.

**Cause.** The records and the lock had fixed names beside the link's target.

**Fix.** Unless the target is called `wallet.bin`, its name precedes theirs. A wallet renames the records of 0.4.0 if its key opens them, and a conversion never deletes records with another key.

**Test.** `separates_the_records_of_wallets_whose_links_lead_to_one_directory`, and the case `conversion_deletes_records_of_other_wallet.sh`.
