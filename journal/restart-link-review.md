# Review of restart links, the consensus crate and the service directory

A model that wrote none of these changes reviewed them. It is no audit. What names no test below was only read.

## Restart links

| Finding | Result |
|---|---|
| A restart that replaces another can have the higher root, and clients then kept lost blocks | [Fixed](bugs/fixed/replaced-restart-keeps-its-blocks.md) |
| Three banks that start on copies of `data/` stop the ledger, and the warning named no way out | The warning names `recovery restart`. The case `moved_data_of_three_banks` shows that it resumes the ledger with its payments |
| A wallet misses a loss from before restart links | [Fixed later](bugs/fixed/upgraded-wallet-keeps-state-of-lost-blocks.md), now with a case. Requiring a recovery of every converted file would fail each wallet's first payment after the upgrade, and show banks all their histories |
| A certificate that such a loss left valid halts validators | [Fixed](bugs/fixed/certificate-lost-before-upgrade-halts-validators.md) |
| The specification promised no loss with four lost disks, without requiring the other banks to be honest | Corrected |
| Restoring sealed logs twice repeats a restart's id, since they hold the times of the consents. Logs of 0.1.0 are sealed with the time 0 | Stated in the specification. It needs all seven banks to lose the link too |

The stop after three copies is right: a copy can be any old backup, and only the operator knows otherwise. The marker holds no device number, so a reboot changes nothing. Data of 0.3.0 has no marker, and
is accepted once. A file system with unstable inode numbers would make every start look like a copy, and an archive of this release's data must leave the marker out.

These attempts found nothing:

- **Lost returns.** The case `console_repeats_lost_returns` loses the return of a kept withdrawal, one together with the payout before it, and one together with its withdrawal. Each amount is credited once.
- **Roots that fall and rise** over three restarts, and a root above the end of an epoch. Each old certificate is either that of an ancestor or refused.
- **An old consensus log in a second restart.** It can bring back blocks that the first restart lost. Their old certificates stay refused, and the listed times void those from between the restarts.
- **A withheld seventh signature.** The repeated restart is later, and replaces the withheld one at every client. That rests on the clocks: if five were fast at the first attempt, the withheld link would win, and a client that gets it would accept no answer.
- **Crashes.** A link's fields come from the seven sealed logs and from synced certificates, and a signature is durable before it is shown. No bank leaves the sealed state before all have signed.

Step 4 of the argument holds as stated. A faulty leader can give two notarized blocks of one height the same millisecond, so with five lost disks and a faulty bank, the lost one's certificate can stay valid. Only checkpoint hashes in the link would end that.

Not tested: lost reveals, lost operations that 0.3.0 stored, a console that keeps running through a restart, and the Python verifier on a restart link outside `tests/cases`.

### Replaced tests

- `imports_no_abandoned_blocks_although_every_peer_supplies_them`, `halts_with_abandoned_blocks_that_no_peer_can_compare` and `drops_a_logged_block_without_its_batch_only_on_command` require more than their predecessors.
- `halts_at_a_fork_within_the_epoch_of_a_restart` now shows the fork by certificates alone. `halts_at_a_fork_that_finalizations_show` restores what it covered before.
- `ignores_uncertified_claims_and_continues_an_interrupted_recovery` triggers the recovery by a call. The case `wallet_keeps_state_of_lost_blocks` covers the real trigger.

## The consensus crate

The moved check of `may_lack_notarize_vote` withholds the same votes. The predicate depends only on `LogStatus::Complete { after_view }`, which is set only between two engines. While an engine runs, the status can only become
`Incomplete`, which makes the predicate false, so the earlier check is at least as strict. A withheld vote no longer fetches its block, but `certify` does, and has no such check.

The library's resolver does size its mailbox by `Receiver::capacity`, and the seven queues remain bounded. A detached directory build holds one of the build permits, so cancelled requests cost no more than open ones.

## The service directory

Execution is deterministic: it parses no URL, and the rule version is checked before anything else. The state's new field is encoded only from version 4, and a genesis without a directory has its old id, so versions 1 to 3 replay unchanged.
The state holds 13 bytes of it. A directory needs five approvals, so a faulty bank can only fill its own quota of control batches.

No bank can introduce a relay or a key. Two weaker attacks remain, and the wallet must consider them when it adopts relays:

- A bank can steer clients to any *listed* relay, as [the specification](../docs/protocol/delivery.md#what-each-party-learns-from-the-transport) says.
- A removed relay can keep its clients on the old directory, and with a bank on that bank's old keys. `refresh_directory` ends that only if a client asks three banks. Only a test calls it so far.

A client keeps a directory version that a restart has lost. Accepting a lower one would let a relay downgrade it, so the operators repeat each lost version.
