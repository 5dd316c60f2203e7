# A random nonce in each request

Only the requests of 0.3.0 and earlier are numbered. [The current wallet](wallet-core.md#requests) gives each a random name, and needs no nonce.

**Problem.** A restore must enumerate the tags of requests, so two copies of a wallet can issue the same one. The fingerprint covered only the tag and the expiry, and three open bugs were cases
in which that did not tell two requests apart.

| Option | Result |
|---|---|
| A new field in `PaymentRequest` | The checksum, the payment id and the wallet file all hash or store its Borsh encoding, so each would need two forms. An id that changed would pay a stored request twice. |
| The nonce replaces the tag's four version bytes, also in the URI | Version 0.3.0 would take it for a tag of 0.1.0, and publish the secret in its payment. |
| **The nonce replaces them in memory, and is a parameter of its own in the URI** | Chosen. No encoding, checksum or id of an earlier request changes: its nonce is the last four bytes of its tag. Earlier payers refuse the unknown parameter. |

The payer sends the nonce in the ciphertext, where 124 of 128 bytes are now used, so a restored wallet shows the same `tag` without the request. Two requests with one secret have the same nonce with probability 2^-32, and then
still need the same expiry to be confused.

**Deleted.** A payer no longer sends the unchanged tag of a request of 0.1.0. The secret is the same in both forms, so every later payee finds the derived tag. `request --wait` requires the fingerprint.
The observer tool used that path to copy a tag with the shipped wallet, so it lost that scenario, whose last result was no hit in 18 trials. `reads_no_output_with_a_copied_tag` checks the same promise with its own payer.

**Kept for the ledger's data.** A restore still meets unchanged tags, and payments without a fingerprint. Those are compared by amount and memo, and only with a stored request that has no nonce. Such a request
can still be confused with an equal one of another copy, until it expires at most 90 days after the upgrade.
