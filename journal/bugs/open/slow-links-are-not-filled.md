# Payments do not fill links that are too slow for the load

Status: open

- **Found by:** a model's [review of slow links](../../link-review.md).
- **Symptom:** In the simulation, with links of half the bandwidth that the load needs, goodput is 68 to 70% of what payments alone could carry. The target is 90%. At 3,000 payments/s, a freeze took 1,155 ms against a target of 1 s.
- **Cause:** Uploads were 80 to 93% used at 4 Mbit/s, and 71 to 80% at 12 Mbit/s, votes and packet headers included. By reading, a worker admits only 0.6 s of payments and seals a batch only after the previous one has left, so its link idles between batches.
- **Next step:** Overlap the verification of a batch with the transfer of the previous one. That is untried.
- **Test:** `known_issue_fills_slow_links_with_payments`.
