# What `/ready` means

A bank whose address had changed followed the ledger over its outgoing connections and reported ready, while no vote or batch
reached it. A worker also stayed ready with an expired certificate, and while a disk at 100 IOPS made it refuse 24,000 to 44,000 requests.

**Reachability is counted at the listener.** Asking peers whether they reach us would need a message and trust in the answer.
An authenticated incoming connection is the fact itself. Validators and workers need four, which makes a quorum with their own bank.

**An expired certificate does not stop the process.** Other banks do not use it. Refusing to start would turn a wallet-side
fault into one of the two faults that the ledger tolerates.

**Only refusals with a local cause count.** If any refusal did, a flood of payments would take every worker out of its load
balancer. If the delay alone did, an idle ledger would flap, since its blocks are a second apart.

**DNS names are looked up by each link client**, once a second while it has no connection. One lookup per connection attempt
would have left 75 blocked resolver threads per client during a DNS outage, since attempts overlap. The last answer is kept
when a lookup fails, and all addresses are dialed at once, because `localhost` lists `::1` first.
