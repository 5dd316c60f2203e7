# A gap at one mailbox host ignored a slow other host

Status: fixed

The history check found two symptoms with one erased host. A sync succeeded without two payments that the healthy host had, and seven of twelve wallets reported lost messages permanently although that host never lost data.

**Cause.** `read_mailboxes` gave the second host at most twelve hedge delays after the first page, even if that page had a gap. It then recorded a gap if all hosts that had answered had one, and only a scan of all outputs cleared it.
A restore did the same if the only host that answered had no snapshot. The check's record does not show why the healthy host was late; a delayed response reproduces the symptom.

**Fix.** While every page has a gap, the sync waits for half of its timeout. A gap at one host is provisional, and the wallet stores the name of the other host, whose next complete read clears it or confirms it, in a sync or in a listener.
That host gets no new snapshot until then, which would hide a loss of its own. Only the two current hosts count, because a former host lacks the newer messages. A cleared gap also makes the wallet store its snapshot again; before, an erased host kept showing its gap until the next payment.

[Positions](../../mailbox-coverage.md) have since replaced the awaited host, also in snapshots.

**Tests.** `waits_for_a_slow_host_if_the_other_has_a_gap`, `keeps_a_gap_provisional_until_the_other_host_answers` and `requires_a_snapshot_of_the_other_host_after_a_restore_from_an_empty_mailbox`.
