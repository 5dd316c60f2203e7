# The search for requests omitted the expired ones

Status: fixed

Found by a model testing long absences. `sync --full`, and the search after a loss, missed the payment of a request that had expired over 48 hours earlier.

**Cause.** The search took the requests that were payable at the time of the sync, whether or not any search had covered their lifetime.

**Fix.** It takes every request that was payable since the previous search.

**Cost.** A wallet's first search has all of its stored requests.

**Tests.** `search_finds_expired_request.sh`, from the case `full_sync_misses_request_paid_during_absence.sh`.
