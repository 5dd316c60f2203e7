# The benchmark takes the console's word for a Byzantine bank's bad shares

Status: not a bug

A model reading the history suspected that a console that missed bad shares would pass the benchmark's checks.

The checker relies on the console only for a bank that also has a Byzantine validator or worker, or after another fault. Such a bank may
send no shares at all, so a demand for blame would report false violations. Otherwise the workload, not the console, names the banks that
must be blamed, and the checker looks for that blame in the ledger. In every run it compares the revealed rows with the expected
plaintexts (`wrong_reveal`), so a bad share that changed a result is still caught. The remaining gap is in coverage, and docs/benchmark.md
states it: a Byzantine bank's bad shares that a console neither used nor reported go unnoticed.

Test: `names_the_banks_that_send_one_or_only_bad_shares` (septet-bench) requires blame for a bank with one bad share per chunk.
