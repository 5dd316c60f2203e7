# A host tagged a wallet with the version of the freeze list

Status: fixed

A model testing the hosts let one return the true list with a unique version. The wallet stored it during a sync, and sent it back just before its next notice (`host_tags_wallet_with_freeze_version`). The freeze root does not commit to the version.

The wallet now records which host supplied its list, and names that version only to the others. If they fail, it reads from version 0. The download of shards, which a false version causes, also goes to the others.

| Rejected | Why |
|---|---|
| Certify the version | It changes the checkpoint, and every verifier of one |
| Name the previous list by its root | A host sees only some of the roots, and forgets them at a restart |
| Compare two hosts' versions | It adds a request to most commands |

An ordinary update has no further request. With two hosts of which one is down, and once after the upgrade, an update downloads the shards. The test is `returns_no_freeze_version_to_the_host_that_supplied_it`.

A false version can still mislead the check for a freeze after an attempt has expired. That is a part of [the interrupted payment](../open/frozen-wallet-submits-identifiable-payment.md).
