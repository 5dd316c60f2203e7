# A wallet failed with seven healthy banks

Status: fixed

Models found all three, in a stress test and a design review.

**A run of unfreezes.** A round proved only against the newest freeze root, and updated its list in another session. At one unfreeze per second the root had changed again each time, and the wallet reported that the ledger does not advance.
A checkpoint does not say whether earlier roots are still accepted, so the wallet now proves against its list after the second update. If a freeze was among the later changes, the banks reject the proof and the wallet proves again.
One update would be faster, but a single freeze in that window would then expose an attempt of a newly frozen account. Concurrent merges still need the newest root, so only one of a round proceeds meanwhile.
Test: `pays_during_a_run_of_unfreezes`.

**A slow upload.** Only received bytes counted as progress, so a bank that was still receiving 86 kB looked silent. The wallet sent copies to all others, and the worker also gave up after 15 s.
Counting written bytes does not work, because the socket or a local Tor accepts the whole request at once. Waiting for the first bank by the request's size would let one silent bank delay every sync by 20 s or more.
A request of at least 4 KiB now counts as in transfer for one second per KiB. The server counts [only the bytes that it has received](../../wallet-review.md). The existing limit of three transfers then applies to uploads: silent banks are replaced as quickly as before, and a slow link
carries three copies, so it needs about 24 kbit/s. Tests: `completes_a_lookup_on_a_slow_upload` and `accepts_an_upload_that_outlasts_the_request_timeout`.

**A slow download.** The server's HTTP/2 ping waited behind up to 2 MB of the proving key, and timed out after 20 s. The ping is gone, and a connection without new requests may finish for 30 minutes instead of 10, which is the client's limit.
A client that vanishes now holds its connection that long, unless the limit on connections evicts it. Test: `completes_a_download_that_is_buffered_beyond_the_idle_timeout`, against the real server.
