# Before rule version 3, a copied key can displace a proposal

Status: fixed

Rule version 3 fixes it. Versions 1 and 2 are released, and their execution cannot change, so operators
[approve no key replacement](../../current-programs-only.md) under them.

**Found.** A model reviewing the cryptography saw that an encryption key's proof of possession does not name its bank. A faulty bank can
copy the key from another bank's proposal. If five banks approve the copy first, the honest proposal gets `key_in_use`, and its
bank must propose a new key. Result keys and `ReplaceApprovalKey` have no proof at all, and all kinds of keys share one set of used points, so
any proposed key could be displaced.

**Fix.** The three lowest bits of a key's point name its bank. Every command that generates a key draws until they do, and draws 0 for a court.
From rule version 3, the ledger refuses a new key that names another bank or none (`ForeignKey`). No format changes.

**Other options.** A second proof that binds the bank needs new formats of descriptors and of two resolutions, and covers one kind of key. Approvers cannot
compare proposals, which are files that pass between operators. They cannot apply the new rule earlier either, since a bank on 0.2.0 may still propose a key.

**Cost.** A key has three bits less entropy, and takes eight draws on average. Under rule version 3, seven of eight unused keys that 0.2.0 generated must be
generated again. Five banks can still bar any point by approving its removal or registration as a court key.

**Tests.** `refuses_a_copied_key`, and `refuses_console_work_and_resolutions_until_rule_version_3` (tests/console/rule_versions.rs).
