# Hedged reads failed on a link of 64 kbit/s

Status: fixed

**Found** by a model testing the wallet's sessions. At 64 and 32 kbit/s, six of six syncs failed with `unavailable`.

**Cause.** A large read went to more banks while the first responses were still arriving. They divided the link until none gained the 32 KiB that restarted a
request's timeout. At 32 kbit/s, even three responses gained too little.

**Fix.** While a bank is sending, at most three are asked. One of three is honest, so two slow faulty banks are still replaced. A timeout restarts after 4 KiB.
Counting only the banks that are sending let too many start. [Large records](large-records-outlast-request-timeout.md) needed a second fix.

**Cost.** While no three banks answer, a faulty one needs only 4 KiB in 15 s to delay the error, for at most 30 minutes as before.

**Test.** `completes_a_read_on_a_slow_shared_link`, at 64, 32 and 16 kbit/s, and `replaces_two_banks_that_keep_sending_slowly`.
