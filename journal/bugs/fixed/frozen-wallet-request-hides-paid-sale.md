# A frozen shop's paid sale stayed open after `wallet request` took its index

Status: fixed

**Found** by a model testing the shop. `wallet request` printed the tag of an open sale. That sale's payment had no `request_id`.

**Cause.** A frozen wallet takes the highest restorable index that it has not issued itself. Its file shows which indexes
the shop has reserved, which is all of them, but not which the shop has issued. The sale's payment then failed the
comparison with the invoice's fingerprint and lost the tag by which the shop finds its request.

**Fix.** `wallet request` reads the number of issued indexes from the shop's database, which holds every answered request
even after a crash, and takes none of them. The wallet's lock keeps the server stopped meanwhile.

**Cost.** The command opens `shop.sqlite` if it exists. The wallet and its shop share the 64 requests of a frozen account,
after which the command fails with `account_frozen`.

**Test.** `frozen_wallet_skips_the_tags_of_its_shop`.
