# `resolution submit` denied a resolution that then committed

Status: fixed

A model testing the operator's procedures submitted a new approval key without a quorum. The timeout had the text of a rejection, while the worker
still held the operation. It now says that the resolution may still commit, and to repeat the command.

Test: `tests/cases/timed_out_resolution_commits_later.sh`.
