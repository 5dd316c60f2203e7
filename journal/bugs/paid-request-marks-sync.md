# A bank that paid a request recognized the payee's sync

Status: fixed for the connections, and open for the times of reads of old windows

`tools/observer` paid one request in three windows, and picked out the payee's sync in 20 of 20 trials. The other windows of that connection then confirmed other payments of the payee.

The wallet now finishes its lookups, closes their session, and reads each note in a session of its own, after an independent delay. Each reads a new context first, because the sync's note count in the request would
link them again. We considered sharing a session among many notes of one window, but a bank could then fill the window to just below that threshold and watch for it. Only a quiet ledger has a limit, of 8 sessions.

A found note costs three more connections, a context, and up to 4.5 s. A payment and the sync that finds it now transfer 53 kB, where the test's budget had been 40.
`reads_each_note_in_a_session_of_its_own` shows it.

## What stays open

A bank that pays in many windows still learns within 4.5 s when the payee syncs, and can ask whether a suspected window was read then. These figures are calculated for 3,000 payments/s:

| Window | Reads by others | Chance of one within 4.5 s |
|---|---|--:|
| Of the last day, if payees sync within a day | 0.12 per second | 41% |
| Of the last year, if restores read as many notes as syncs do | 0.0003 per second | 0.15% |

So a restore or a late sync still confirms a suspicion, and a restore's chain of lookups and reads can be followed by time. Decoys do not help: one in every sync only doubles the 0.15%.
To reach 41% a read would have to hide among 350 windows, which is a pass over 2 GB at each of three banks for one note. `known_issue_restore_names_no_window` shows it.
