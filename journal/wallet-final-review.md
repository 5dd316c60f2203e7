# Review of the last wallet and shop fixes of 0.4.0

A model that had not written them read these changes: the limit on a sale's refunds, gaps and aliases in mailbox snapshots, the read of a whole group, revoked tokens on the ledger, the shop's events and waits, and the lingering close of
HTTP/2. Each find has a test that failed first.

## Finds

| Find | Fix | Test |
|---|---|---|
| **A restored wallet could pay a name twice.** It dropped a snapshot's alias whose payment a restart had lost, but kept it in its index. When the user gave that name again, the wallet took it as recorded, and the ledger never got it | The alias leaves the index too | `records_a_name_again_whose_alias_in_a_snapshot_was_ignored` |
| A call that gave that name to another paid request before the scan ended waited for the dropped alias, and got no result | The call's own alias is recorded instead | `records_a_name_of_an_ignored_alias_for_another_paid_request` |
| **A large refund starved among small sales.** While money moved to subaccount 0, that subaccount began a sweep, which takes longer. The moved note then became one of the 16 that another subaccount swept, and the planner began again | The subaccount stays idle while a pending move suffices | `pays_a_large_refund_among_small_sales` |
| With a backlog of small notes, subaccount 0 swept a refund's whole amount from them in sequence, while no other subaccount absorbed any | The planner counts only the notes of one sweep, and moves the rest | `pays_a_large_refund_before_it_sweeps_a_backlog` |
| The end of a snapshot's upload cleared the request for the next one. A token that a frozen shop revoked during an upload was thus in no snapshot until more mail arrived | A new alias or marker keeps the snapshot outdated | `stores_another_snapshot_for_a_marker_that_is_recorded_during_an_upload` |
| `reports_each_end_of_a_transfer_once` had become weaker. A second event of one failure now replaces the first, so the test passed with the check against repeated failures removed | It takes the events after every call, and fails with that mutation | The same |
| A certificate or key file that was empty or in DER got a message about the peer. A byte order mark hid the PEM object after it | The message names the cause, and the marks are skipped | `loads_pem_files_with_byte_order_marks_and_names_other_formats` |

A refund now takes one operation if subaccount 0 has the amount, two if one note has it, and three if it must move from one other subaccount. It also waits for a sweep that subaccount 0 has begun. We did not time refunds.

The model's random runs have no limited groups and no markers. We added both for one run of 200 seeds, with a check of each group's sum and that no alias stays unrecorded. All passed.

## Read without a find

- **The whole group.** A bank that delays the times of the boundaries learns the group, which it sees anyway, and the number of the wallet's notes there, which covers show in more detail. It can estimate the wallet's timeout
  from the delay. Banks that are merely overloaded make wallets read up to 31 windows instead of one, which adds to their load. We did not measure that.
- **The lingering close.** A client can hold its socket for the idle timeout and 30 minutes, as one that ignores `GOAWAY` already could. The connection counts as idle and against the memory budget, so either limit closes it.
  A drain ends after `drain_timeout`, and a shutdown waits for no connection.
- **Old databases.** 0.3.0 has schema 2 and no mailbox snapshot, so the changes to schema 3 and to the snapshot need no migration.
- **A listener beside a sync.** A listener that saves a page after a sync has acknowledged later messages can report a false gap at that host. That costs a scan only if it happens at both hosts, and loses nothing.
- **Receipts of an earlier committee.** A failed lookup discards the whole mail with its cursors, so no receipt is lost. All lookups of a page run at once, which we did not test with a full page.

## A second review, of the planner and of slow hosts

Another model read the merge of remainders, the absorption without a sweep circuit, the rules for subaccount 0, the dropped aliases, the wait for a slow mailbox host, the retry of a filter, the delay after a read of a witness, and a
successor's balances.

**One hanging host delayed every sync through Tor beyond its timeout.** A sync waited twelve hedge delays for the second host, which is 24 s at the initial latency of a proxy. The search at the banks starts after ten hedge delays and 2 s.
Once the timeout of 20 s has passed, its end cancels the read, with the first host's page and before the outage is recorded, so the next sync does the same. On a ledger with over 65,536 unscanned outputs, that search ends with an error.
The wait now ends at half of the timeout, or one hedge delay after a later first page. `reads_one_host_at_a_high_latency_while_the_other_hangs` fails without that limit.

We measured one read of about 25 s with a timeout of 8 s. The error of the search is from reading the code. Two earlier versions of the test passed without the fix, because delayed pages alone did not raise the latency estimate, and a third
because the mock's search did not end in time to cancel the read.

The model's random runs let every wallet with several subaccounts sweep, so they hardly reach the merge of remainders. We ran 600 seeds (60 each from 5000, 5100, … 5500 and 6000, … 6300) with up to 12 subaccounts, `can_sweep` mostly
false and changing, batches of 2 to 39 rows that spend all funds, and random `RecordWitnessRead` inputs. All passed. That variant is not in the repository, and the model does not check the delays.

Read, and left unchanged:

- **A witness of a lost position.** The network layer waits for an anchor with that position, and fails at its timeout. If the ledger has grown past it, the path is that of another leaf. The attempt is retried either way, until the
  read of the output discards the note. A command that is waiting can fail once. No test with real banks covers this.
- **Filters.** If both hosts hang, or one hangs and the other fails, a sync waits 2.2 s and twelve hedge delays before it searches at the banks. Hosts that keep answering `unknown_state` add half of the timeout. Both waits are bounded.
- **A long timeout through Tor.** Above about 45 s, the search at the banks can still end before the wait for a hanging host. On a small ledger each sync then takes that long, and has the right result.
- **`takes_a_new_anchor_after_a_read_of_paths`** would fail if the wallet stalled for 4.5 s between two contexts before its read, because the ledger would then count as quiet.

`reads_mail_while_a_suspended_poll_looks_up_a_receipt` hung in our runs of a commit that precedes `9a507de3`, which makes its wallet learn the new committee first.

## A sync that missed a noticed payment

`credits_a_payment_without_a_receipt_in_each_sync_that_follows_its_commit` failed once, with a balance of 0.00 instead of 5.00, at a load average of about 400. Repetitions at a lower load all passed, so **its cause is not confirmed**.
Reading found two ways to that result:

- The test assumed that a host has the notice. But a payer submits anyway after six hedge delays, and the test then kills it. The test now repeats its set-up until a host has acknowledged the notice, and it requires a certificate where
  it had also accepted a rejection. Its assertions on the balance are unchanged. This is the likely cause.
- A sync delays its lookup by up to `max_delay_ms`, and waited only for lookups within the *current* maximum. If the wallet found the ledger quiet in between, the sync ended without the payment. That test's ledger is always quiet, but a
  small real one is not. `waits_for_a_delayed_lookup_after_the_ledger_has_become_quiet` failed, and the core now remembers the time that the sync has chosen.

## A test that killed a command too early

`keeps_the_id_of_a_request_that_is_pending` failed once, with two payments instead of one. It kills one command at its first submission, and then a second one, which gives the pending payment an id. A payment goes to three
banks at once, so by our reading a late submission of the first command made the test kill the second before that had saved the id. The wallet cannot do this itself: its core submits nothing before its first input, which is the
call with the id, and it saves that step first. The test now ends the second command only after it has tried all seven banks, which a killed command cannot do. Its assertion is unchanged.
