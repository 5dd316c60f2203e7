# An old copy reported spent money as current

Status: fixed

**Found** by a model testing the wallet. A backup that was over 2^18 outputs old synced to 100.00 with `is_current`, after a
withdrawal of 70.00.

**Cause.** To save bytes, a sync of that length skipped the change tags. No sync looked for the payments of requests that only a
newer copy had issued.

**Fix.** Every sync of every wallet, also that of `register`, looks up all change tags and the next 64 request indexes. A newer
copy gets past those only after one is paid or it has paid itself, so any trace starts a restore, and no request marks a copy
beforehand. A shorter lookahead was rejected, because it misses a payment that follows a few unpaid requests.

Cost: at least 64 rows of each payee directory and one of each change directory in every sync. From the 29 MB that 64 tags take
for a billion outputs, that is 5 MB for eight hours at 3,000 payments/s (calculated). Banks compute those rows too; that load was
not measured.

A sync over 10,000 payments now takes 329,745 bytes, so the budget in `bounds_requests_and_bytes_on_a_large_ledger` was doubled
from 200,000 to 400,000.

**Test.** `finds_what_a_newer_copy_did_in_a_plain_sync`.
