# A host used up a payment's delay by answering a snapshot late

Status: fixed

A model reviewing the fixes to wallets' privacy ran `sync` and then `pay`, while one host answered the payer's snapshot after 5 s. The next notice followed that answer by 0.4 to 1.7 s in 8 of 8 trials, which was the start-up
time of `pay` on an overloaded machine. The host thus knew the payer's mailbox and the payee's.

The delay counted from the sync's last read, but the sync ends with an authenticated upload, for which it waits up to 10 s. Version 0.4.0 has the same order. `complete_pending_work` now records its end as an access.
A shorter timeout would only have shrunk the gap, and would fail on a slow link.

A sync has one more local write and no further request. A payer who has been idle for 4.5 s still waits for nothing. With the fix, seven notices followed after 2.1 to 6.1 s at a higher load, and one trial measured another write.

The test is `delays_a_payment_from_the_end_of_the_previous_sync`. It repeats until a notice is late, so a stall can make it pass. Without the fix it did, after about three minutes at a load average over 500. Nobody has seen it fail.
