# A validator was ready without a quorum

Status: fixed

- **Found by:** a model reviewing the release.
- **Symptom:** The validator's `/ready` answered 200 while nothing was certified.
- **Cause:** Readiness compared it only with its peers, which were equally stalled.
- **Fix:** It is not ready after 3 s without a new certificate. A validator with a wrong clock stays ready, because it works by the corrected time. Its status for the console is unchanged, so that officers keep access during a stall.
- **Test:** `reports_a_stall_until_the_next_certificate`.
