# A page blamed its own bank for a lost quorum

Status: fixed

A model testing the pages stopped three banks, and read that this bank's ledger was unreachable or behind. The warning knew only
the age of the last block. It now probes the validators, and names them if more than two are unreachable. Otherwise it says only
that there is no recent block. The cost: such a page takes up to 1.5 s longer.

Test: `test_queue_names_the_banks_of_a_lost_quorum` (tests/browser).
