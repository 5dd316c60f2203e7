# A shop kept using dead connections

Status: fixed

A model testing the shop stopped two banks and dropped all packets of the shop's established connections. In 4 of 6 runs the shop had not recovered after 90 s. Only a request's own timeout discarded a
connection, and reads that started again cancelled every request before it.

Each operation of a wallet now has [a new session](sync-connection-closes-at-payment.md), and the monitor, which keeps one, replaces it after a failed poll. `closes_each_session_after_its_last_request` shows both.
