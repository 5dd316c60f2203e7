# Two silent banks failed a sync on a link with a high latency

Status: fixed

**Found** by a model testing the wallet through a proxy. With TLS, a round trip of 2.5 s and two silent banks, 2 of 10 syncs failed in a second run.

**Cause.** A session's first answer takes three round trips. The wait for stragglers and the answer of a further bank each take as long again, which exceeded the timeout of 20 s.

**Fix.** A request's timeout is at least five times the latency of its first answer. A new bank's answer also extends a read without an allowance that starts again.
With round trips of 2.5, 3 and 4 s, all 30 syncs and withdrawals then succeeded.

**Cost.** With too few banks, a request whose first answer took over 4 s fails later, after at most five timeouts. If only two banks answer, a model measured that `sync` fails after 45 s instead of 30 s, or after 62 s if they take 18 s. A read that only two banks answer fails after 45 s instead of 30 s.

**Test.** `replaces_two_silent_banks_on_a_link_with_high_latency`. Without the fix, 25 of 100 reads failed at a latency of 6 s, and 17 at 9 s.
