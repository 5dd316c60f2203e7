# Hedged reads fail on a link of 64 kbit/s

Status: open

A model testing the wallet's sessions found it. At 64 and 32 kbit/s, six of six syncs failed with `unavailable`. No money is lost, and a sync on a faster link succeeds.

**Probable cause.** A large read goes to more banks while the first responses are still arriving. They divide the link until none gains the 32 KiB that restart a
request's timeout.

No fix has been tried. One must hedge less while responses arrive, without letting two slow faulty banks stall a read.

**Test.** `slow_connection::known_issue_completes_a_read_on_a_slow_shared_link` in the wallet suite is expected to fail.
