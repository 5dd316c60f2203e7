# Omitted shares showed the number of requests

Status: fixed

A model testing privacy saw syncs with 33, 41 and 64 requests send 2, 1 and 0 tables without shares. A table repeated the previous shares whenever the secret rows were equal, and those of padding are.

Shares now repeat only for the same part of the same set of keys, in another directory. Padding costs up to three more tables of shares for each request.
`sends_the_same_shares_for_key_counts_with_the_same_padding` shows it. The original script no longer reaches its check, because `request` now makes the first sync.
