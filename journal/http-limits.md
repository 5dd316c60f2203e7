# Memory and connection limits of the HTTP server

## Unread responses

The budget was kept by the worker's handlers, in each response's body. axum replaces the body of a `HEAD` response, and
the 408 of the timeout never had one, so their HTTP/2 headers waited in the library's queue uncounted: 36 MiB per connection.

| Option | Result |
|---|---|
| Answer 405 to `HEAD`, or close the connection | Leaves the 408, and the refusals that hyper and h2 generate without calling us |
| Close a connection whose write is blocked for some seconds | A client needs under a second to queue 32,768 responses |
| Stop reading while the socket takes no output | Not enough alone: a client can fill the socket almost, then send everything at once |
| Count every request in the server, from its headers until its output is written | Chosen, together with the previous row |

The library reports nothing when it has written a frame. But if a poll of the connection ends without a blocked write, its
queue is empty, so empty responses are held until such a poll. The library's own refusals never reach a handler. They
are covered by charging 96 bytes for each byte read during a poll that ends blocked; without that charge, the test's
`CONNECT` case keeps its connection open.

Twenty connections that sent `HEAD /v1/status` until the socket blocked took a worker from 56 MB to 1,018 MB before, and to
170 MB after (resident memory, one run each on a devnet).

## The connection limit

Each new connection closed the oldest, active or not. With more clients than the limit, every closed client reconnected and
closed another, and no request finished. Refusing new connections instead would let slow requests exclude everybody.

A new client now waits in the listen queue. A connection that has been idle for 2 s is closed for it. If there is none, 1/128
of the connections are drained every 10 ms, oldest first: each still serves its first request and those in progress, for up to 5 s.

## Memory that a connection keeps

Clients that never read took a worker's peak resident memory to 989 MiB with 20 connections, 2,835 MiB with 200 and 5,175 MiB with 2,000, against a
budget of 512 MiB (one run each). The likely cause is that a connection's buffers stay at their peak size. A connection is now charged 1 KiB for
each of its most concurrent requests until it closes, and reads at most 16 KiB in one poll.

That was not the main cause. An evicted connection's bytes left the budget at once, while its request tasks were still queued, so reading outran their
cleanup. Those bytes now stay counted, and no connection reads while they exceed the budget. With a zero flow-control window and 30,000 `GET /v1/status`
requests per connection, a worker's peak resident memory was (one run each; the first row is a release build, the others development builds):

| | 200 connections | Then 2,000 |
|---|--:|--:|
| Neither change | 7.4 GiB | 10.6 GiB |
| Charge for concurrent requests | 4.4 GiB | 8.7 GiB |
| Both | 1.4 GiB | 1.5 GiB |

That pause took a server-wide lock on every poll, and a paused connection woke itself in a loop. Handlers now run within their connection's task,
so a closed connection frees them when it is next polled. The pause remains, since that poll can be last in the scheduler's queue, but it
reads one atomic flag and sleeps. In the regression test, 400 connections each send 10,000 requests against a budget of 32 MiB (one run each):

| | Growth of peak resident memory, MiB |
|---|--:|
| A task per request, no pause | 637 |
| Handlers in the connection's task, no pause | 261 |
| And the pause, from an eighth of the budget | 40 |

The cost is that one connection's handlers use one core at a time, and that a panic in one ends the connection.

## The end of a slow download

`completes_a_download_that_is_buffered_beyond_the_idle_timeout` failed once in three runs of all tests, with a broken pipe. We first guessed that a starved client had
exceeded the test's idle timeout. The cause was in the server. After the idle timeout it ends a connection as soon as the last response is in the socket's send buffer.
The client then still sends window updates, to which a closed socket answers with a reset, and the kernel drops what it has not sent. So a slow wallet could lose the end of a proving key.

`delivers_the_last_response_to_a_client_that_sends_window_updates` shows that without any timing. The server now closes only its sending side of an HTTP/2 connection, and discards
up to 64 KiB of input until the client closes. Such a connection counts as idle, so the connection limit can evict it. HTTP/1 clients send nothing during a download, and are closed at once as before.
