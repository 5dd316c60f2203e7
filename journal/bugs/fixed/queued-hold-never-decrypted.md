# A hold whose approver replaced its key in the queue never got its balances

- **Found by:** a model testing key replacements.
- **Symptom:** the hold committed, and stayed at "being decrypted", so nothing could be seized.
- **Cause:** execution checks approvals when it queues an order, and custodians checked them against the keys of the block that sequenced it.
- **Fix:** a hold no longer decrypts anything. Only a balance order does, and no order that discloses something is ever queued.
- **Rejected:** accepting the keys of the last ten minutes fails after a halt, which can put any time between the replacement and the entry. Accepting those of any earlier block was built, and removed when no caller remained.
- **Test:** `releases_no_share_for_a_hold` (custodian). The original case, `queued_hold_never_decrypted_after_key_replacement.sh`, needs a balance order after the hold.
