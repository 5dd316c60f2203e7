# A committee change during a DNS outage halted the ledger

Status: fixed

A model testing the operator's procedures made three banks' names unresolvable, and then renamed a bank. Every process executes itself again at a
change, and so forgot the addresses that had kept it connected.

They now pass to the new process in its environment. We chose that over a file, which would outlive the addresses. A process that crashes during an
outage still needs DNS.

Test: `tests/cases/committee_change_in_dns_outage_halts_ledger.sh`.
