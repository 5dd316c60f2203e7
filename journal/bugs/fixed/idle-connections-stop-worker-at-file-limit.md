# Idle connections stopped a worker with a low file limit

Status: fixed

A model testing the wallet API kept 4,500 connections open at a worker whose limit was 4,096. The worker exited when its batch log needed a new file.

The connection limit was a constant. Every HTTP server now leaves 2,048 descriptors, or half of a smaller limit, to the rest of its process.

Test: `tests/cases/idle_connections_stop_worker_at_file_limit.sh`.
