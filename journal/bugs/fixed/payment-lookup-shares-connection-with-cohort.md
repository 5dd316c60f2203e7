# An interrupted payment's lookup shared connections with the cohort

Status: fixed

A model testing privacy saw one connection carry the window of a resubmitted withdrawal and, 176 ms later, the wallet's cohort. Only one of the callers of that lookup replaced the session afterwards.

Every lookup now opens [its own session](sync-connection-closes-at-payment.md), and so does the read of each note. `reads_each_note_in_a_session_of_its_own` shows it.

The same model had seen or read of these related links, which the same rule closes:

| Link | Now |
|---|---|
| A payment's session was accompanied by the wallet's old freeze version, or by status requests if its clock was wrong | The wallet makes those reads and starts again after a delay. A payment after any freeze thus takes one more delay. |
| A `pay` whose change lacked its path read that window, the cohort, and then paid at once. So did the first command after an upgrade from 0.1.0, and one after a bank withheld a subtree. | Three sessions, with delays |
| A restore's lookups started at the window of each payment | They start at a directory. |
| A scanning wallet paid itself directly after a sync that found a payment to the bare address | The payment has a delay. |

A lookup for an interrupted payment still shows, without the cohort, the time since the wallet's previous payment or sync within a factor of two.
