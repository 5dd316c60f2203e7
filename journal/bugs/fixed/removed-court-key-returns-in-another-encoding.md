# A removed court key returned in another encoding

Status: fixed

A model testing the execution rules registered a removed court key again with bit 255 set, which X25519 ignores. The registry
compares bytes.

From rule version 3, a new court key or result key must be the canonical encoding of a point of prime order. Decoding is
unchanged, so old blocks replay, and any encoding can still be removed.

Test: `refuses_another_encoding_of_a_removed_key` (septet-store), which also shows that version 2 accepts it.
