# A restored wallet warns of lost messages that are not lost

Status: fixed

A snapshot had one flag for a gap, whether provisional or final. A copy that merged it did not know which host was awaited, so it had to take the gap as final. The snapshot now names that host, and the version of the last snapshot that the
wallet knew there. The copy has no cursor of the original, so that version is what shows it a host that was restored from a backup. `lets_the_other_host_decide_a_provisional_gap_after_a_restore` is the test.

The same reading found the opposite error. A listening wallet ended provisional gaps, but ignored the gaps in its own pages, unless both hosts had failed at once. A shop could thus miss a payment to its bare address without a warning. Syncs and
listeners now share one function. A listener ignores a gap only if a sync beside it has read past its cursor. `notices_a_gap_while_it_listens` is the test.
