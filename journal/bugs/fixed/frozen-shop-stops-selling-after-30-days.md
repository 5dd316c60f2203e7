# A shop that was frozen for 30 days issued no more requests

Status: fixed

**Found** by a model testing the shop with an advanced clock. After 31 days and one sale, every `PUT` of a request failed with `unavailable`.

**Cause.** The pool discards a reservation after 30 days. The shop counted those indexes as used, including the 64 that a frozen account can reserve.

**Fix.** A frozen shop with an empty pool reserves again from the last index that it has issued.

**Test.** None remains, because a shop no longer has a pool of requests.
