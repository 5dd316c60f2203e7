# Whole payments and settlement on many machines

## Questions

On one 32-core machine, [whole payments](whole-payments.md#on-an-idle-machine) saturate the processors at about 500/s. Each takes 50 ms of CPU time there, of which the generator's wallets
take 21, and much of the rest is fixed cost. Settlement alone stopped at 30,000/s with [four and with eight machines per bank](scale-out.md), in a version whose note hashing has since changed.
More processes on one machine cannot answer these questions, because they need more processors than it has:

- **A.** With wallets, relays, hosts and banks on machines of their own, and 30 ms round trips: do 3,000 and then 8,000 whole payments/s hold, with a settlement p99 of 250 ms, while orders run
  and two banks, a relay and a host fail? If so, does 20,000/s, with a p99 of 500 ms? What limits the rate, and what is each role's CPU time for a payment?
- **B.** Does settlement capacity at a p99 of 1 s grow 1.8 times for each doubling from one to eight machines per bank, and what is its highest rate?

A comes first. Each starts at its smallest size, and grows only while its answer is open. For 3,000/s, the costs on one machine suggest 23 machines of 8 cores: seven banks, three relays, three hosts and ten generators.
