# A shop sells nothing until it has restored an old copy

Status: open

**Found** by a model that checked a record of clients' requests. At 900 payments/s, a shop whose backup lacked 25 withdrawals was ready after 162 s, and from its current
directory after 11 s. A selling shop merges all the time, so a day-old backup would cost about 9 hours (extrapolated). The status showed no cause, and the 503 said "the wallet is busy".

**Cause.** A shop issues only indexes that a payment of its own has recorded, and that payment needs the newest flagged note. Each change record gives the key of the next, so the wallet
reads them in sequence. Each costs a lookup and a note read, whose sessions have a random delay of up to 4.5 s each.

**Fixed part.** `/v1/status` has `is_restoring` and `restore_remaining_output_count`, and both refusals name the restore. That costs no request.

**Attempt.** With no delays during a restore, the same case was ready after 31 s at 850 payments/s (one run of a test build, on a loaded machine). It was reverted. Without the delays, banks can chain
the note reads to the first session, which shows the cohort. They would learn the cover of each payment of the last day, which other wallets' reads hide now. At 0.8 s
for each payment, a day-old backup would still cost over an hour.

**Rejected without a build.**

| Option | Why it fails |
|---|---|
| Issue indexes with fingerprints meanwhile, as a frozen shop does | A restore from the seed finds only indexes below `recorded + 64`, and the newer copy may have issued any of them. Payments of both requests have the same request id, so banks link them. A payer of version 0.2.0 sends no fingerprint, and can complete the wrong one. |
| Issue distant or random indexes | Nothing on the ledger leads to them until the restore ends. Losing the directory again would lose those sales. |
| Start the monitor first | It does not know the newer copy's requests, so the [feed would skip](../fixed/shop-feed-skips-payment-after-old-copy.md) their payments. |
| Look up the next record in the session of a note | It halves the delays, and marks the read as one of a restore. |
| Download all outputs since the backup | That is 130 GB for a day at 3,000 payments/s. |

**Left to try.** Output 1 of a merge or a withdrawal could have a tag that derives from the seed and the payment's nullifier. A restore would find all of them in a download of the
directories, 2.9 GB for a day at 3,000 payments/s (calculated), and read their records concurrently. That changes the wallet protocol, needs a privacy argument for the download, and
leaves refunds sequential.

**Workaround.** The restore starts where `wallet.bin` ends. `serve --backup-directory` keeps a copy that is about 5 s old, so a restore from it follows only the last round of merges.

**Test.** `known_issue_sells_during_a_restore`, `reports_a_restore_in_progress` and `accepts_a_wallet_file_that_is_newer_than_the_backup`.
