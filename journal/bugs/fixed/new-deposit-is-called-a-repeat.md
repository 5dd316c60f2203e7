# A new deposit is called a repeat during an approval-key replacement

Status: fixed

**Found.** A model testing [the salted signatures](two-consoles-report-one-action-as-their-own.md) saw `is_repeat` for about 1% of new deposits while the bank replaced its approval key ten times.

**Cause.** The console recognized its own entry by signing the action again, by then with the new key.

**Fix.** It also keeps the hashes of its newest 4,096 submissions in memory.

**Test.** `recognizes_its_own_entry_after_an_approval_key_replacement` uses a payout, which takes the same check and can wait for the replacement.
