# A large archived reveal was suspected to exceed the query timeout

Status: not a bug

A model reading the journal set the 40 s that a large archived reveal once took against the console's timeout of 30 s. The 40 s
covered both proposing and approving the order, and it succeeded. The timeout applies to each query, and a query has since had at
most 4,096 targets. [archive-reads.md](../../archive-reads.md) measured 9.4 s for 50,000. No failure was seen, and the run was not repeated.
