# Five stolen consensus keys can conceal a key replacement

Status: not a bug

A model reading the journal listed this finding of the [cryptography review](../../cryptography-review.md). An order proof shows that its
resolutions are committed, but not that it lists all of them. Five consensus keys can therefore certify a history without a replacement,
and keep a replaced decryption or approval key in use. They cannot add a key, because custodians check the approvals themselves.

The behavior is real, but outside the [threat model](../../../docs/threat-model.md): a bank with a stolen key counts as one of at most two
faulty banks, and five consensus keys can certify any checkpoint. [keys.md](../../../docs/protocol/keys.md) states the limit. There is no test.
