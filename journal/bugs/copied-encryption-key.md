# A copied encryption key can displace a proposal

Status: open

A model reviewing the cryptography found that an encryption key's proof of possession does not name its bank. A faulty bank can
copy the key from another bank's proposal. If five banks approve the copy first, the honest proposal gets `key_in_use`, and its
bank must propose a new key. The copier cannot decrypt its own share afterwards.

A fix needs a proof that binds the bank, and so new formats of descriptors and of two resolutions. It was not attempted.

Test, expected to fail: `known_issue_refuses_a_copied_encryption_key` (septet-store).
