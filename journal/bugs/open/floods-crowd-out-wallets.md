# Floods can crowd out wallets and backups

Status: open

- **Found by:** models reviewing the release and the commit path.
- **Symptom:** Many anonymous connections with small requests get an honest download closed; a unit test of the connection table confirms it. By reading, floods of queries or invalid proofs compete with wallets too, and two banks that flood batches can make a worker refuse backups. Those were not run. Per-origin credit and a fair queue bound the memory and verifier time of a flood of batches.
- **Also:** By reading, the largest connection can be a relay's, with all its wallets, and over 512 connections to a console evict its officers'. Anonymous clients [took a worker to 1.5 GiB](../../http-limits.md) against a budget of 512 MiB. Listed relays could get their own budget.
- **Cause:** At its memory limit a server closes the connection that holds the most. Anonymous clients have no identity by which to share a limit.
- **Fix:** None. Closing the newest connections instead would let one client exclude all others, and closing the slowest would exclude wallets on Tor. No rule can be complete: a flood can send exactly what that many wallets would, and telling wallets apart is what the ledger must not do. Add workers, or limit connections in front of them.
- **Test:** `known_issue_keeps_a_download_during_a_flood_of_small_requests`, for the download only.
