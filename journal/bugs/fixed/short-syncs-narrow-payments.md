# Polls and short syncs narrowed a payment or a deposit

Status: fixed

On an idle machine, `tools/observer` narrowed a shop's sale to 558 payments, a payment found by syncs in a loop to 2,233, and a deposit that a sync followed to 2,450.

A sync that read a note showed that the note was among the few since the previous sync. A decoy read in every sync would hide only the first note, so syncs of a busy ledger are instead at least 5 s apart, and each
covers 15,000 payments. A shop's poll follows at that fixed interval, which exceeds the delay of its reads in other sessions. Every other sync also has a random delay, even without a previous session, which separates
it from a deposit.

A shop now reports a sale on a busy ledger after about 5 s on average and 10 s at most (calculated), where it took a fraction of a second.

The delays also slow a shop's start. At 850 payments/s, the first request of both of two new shops failed, because the pool had been empty for 10 s. A request now waits up to 45 s.

`draws_from_the_whole_range_at_any_time`, `restarts_a_session_when_the_ledger_has_become_busy` and `reads_each_note_in_a_session_of_its_own` show the parts.
