# A sync through relays failed on a slow upload

Status: fixed

Found by a model repeating earlier cases. At 32 kbit/s, `sync` failed with "no answer from banks 1, 2, 3, 4, 5, 6, 7" after sending 141 kB.

**Cause.** A request of 3 kB is padded to 8 KiB, and several share the link. The client took its own queue for silent banks and relays, and lengthened it with copies.

**Fix.** While the measured latency exceeds 250 ms, the client assumes that the padded bytes of all unanswered requests leave at 24 kbit/s. Until they can have left, it asks at most three banks, and for half of the timeout no other relay.

**Rejected.** An allowance for each request alone, by its padded size. One of four syncs still failed, and they sent 131 to 143 kB. With the shared estimate they send about 100 kB.

**Cost.** On a link with high latency, such as Tor, a silent relay is replaced about 0.7 s later for each small request in flight.

**Tests.** `wallet_sync_fails_on_slow_upload_through_relays.sh`, and `queues_requests_until_they_are_answered`.
