# The alias of an expired payment blocked another row of a batch

Status: fixed

**Found** by a model testing payrolls. In an outage, the payer tried a request alone, and then in a batch with a second request of that payee. After the attempt had expired, the unchanged batch paid the
first row, and failed with `id_conflict` for the second on every run.

**Cause.** The row's id became an alias of the pending payment, and outlived it. It then named the later payment of that request, although another row had that id.

**Fix.** A sync drops each unrecorded alias whose request is neither paid nor pending.

**Test.** `frees_the_alias_of_an_expired_payment`, which failed without the fix.
