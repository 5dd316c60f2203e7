# A payment follows `receipt` or a repeated `pay` without a delay

Status: fixed

A model testing the wallet's sessions found it. On a busy ledger, after 30 idle seconds and one of these commands, the next payment connected within 0.36 s
in all 32 trials. Both commands name an earlier payment to a bank, which could link the two by their times.

**Cause.** `fetch_payment` recorded its session's time in memory, and neither command saved the wallet afterwards.

**Fix.** The wallet saves after that session, and after the status read of a receipt. It ignores a failure of that write, so that a full disk withholds no
certificate. The cost is one write of the wallet file for each such session. A new payment has no further write.

**Limit.** From reading the code, not reproduced: a command that fails or is killed before it saves leaves no session time either, nor does the end of
`request --wait`, which has closed the wallet.

**Test.** `sessions::saves_the_session_time_after_fetching_a_payment` in the wallet suite checks the write. The unit tests of `payment_delay` check the delay.
