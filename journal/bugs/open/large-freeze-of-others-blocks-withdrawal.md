# A large freeze of other accounts blocks a withdrawal

Status: open

- **Found by:** a model testing the wallet.
- **Symptom:** An account that was never frozen gets `linkable_withdrawal` for one to four hours, if one of its attempts has expired and the freeze list has had over 8,192 changes since.
- **Cause:** Banks list at most `MAX_LISTED_CHANGES` changes, and `find_freeze` takes a missing list for a freeze of this account.
- **Evidence:** Seen in 2 of 2 runs on 0.4.0.
- **Lead:** Read the changes in pages, or for the account's group of shards.
- **Test:** `tests/cases/large_freeze_of_others_blocks_withdrawal.sh`, expected to fail.
