# Tokens, webhooks and a checkout page for shops

## Problem

A shop had one token, which could refund every sale to any account, and an API on the loopback address only. A web shop had to poll, could neither list nor cancel its requests, and had to draw the QR code itself. The options below were
compared by reasoning, and only the chosen ones were built.

## Tokens

Scoped tokens are rows of the shop's database, so the backup has them, and a revocation is durable when it is answered. Each call with such a token makes one query. A copy in memory would save it, but could disagree with the table after a
caller disconnects during a commit. One function maps a route to its scopes, and an unlisted route needs the main token. A test applies it to every operation of the OpenAPI document.

Whoever has the main token can create others, so replacing a leaked main token must end those too. Each row names its issuer, and a start deletes the rows of other issuers.

An old copy has the tokens that were revoked since, so a revocation must be stored outside the directory.

| Option | Why, or why not |
|---|---|
| Revoke all tokens in a directory that may be a copy | A crash looks the same, and a rollback of the file system leaves no sign. Every till would stop after a restore |
| Only in the mailbox snapshot | Both hosts can lose it, and it has a fixed size |
| **A marker on the ledger** | Chosen. It is an alias without a payment, so it needs no new rule, and banks cannot tell it from a payment. It costs one proof |

A shop must sell while it cannot reach the banks, so it accepts every token of its database until its first sync. It stores the token's hash with each transfer, and compares that with the markers before it pays. A revoked token can thus read and issue requests
for some seconds, but moves no money. A revocation is still lost if the machine is lost before the marker has committed, a host has it, or the backup has it. `keeps_tokens_revoked_in_an_old_copy` is the test.

## Cancellation

A request is a URI, and no bank knows it, so nothing can stop its payment. A final `cancelled` status would hide that money from a till that reads the status, and an automatic refund is impossible, because the shop does not learn the payer. The cancellation is
therefore a flag, and the status follows the money. The search at the banks keeps the request's tag.

## Webhooks

| Option | Why, or why not |
|---|---|
| A cursor into the list of payments | It needs no queue, but the list lags by up to 5 s, and one event that the receiver refuses blocks the rest |
| Send from memory at the receipt | A crash loses the event |
| **A row in the transaction that stores the cause** | Chosen. The event leaves after that transaction's syncs. It gives no order |

An id is a hash of the event's cause, so every copy of a shop derives the same. That of `request.paid` cannot name the completing payment, which depends on the order of the receipts. It names the request and the number of the ledger's restarts before the payment,
because only a restart makes a request unpaid again. A failure's id is random: a transfer can fail twice for one cause, and a receiver must not discard the second as a duplicate.

The URL is an option of the command, so no token can make the server connect anywhere. The specification advises disabling an endpoint after a 410 or after days of failures. We retry for ever instead, since a shop has one receiver and a missed sale
costs more than a request every ten minutes. A failed attempt keeps one of the 32 slots for a second, which bounds the writes that a broken receiver causes, whatever the backlog.

## Checkout page

The path has 128 random bits of its own. The shop's ids are guessable, and the tags of earlier releases are on the ledger, so it derives from neither. Pages wait for a change with at most a quarter of the long polls, and beyond that poll four times a second.

## Measurements

`cargo test -p septet --test wallet measure_webhooks -- --ignored --nocapture` times `request.paid` at a receiver on the same machine, from the response of a call that waits for the same request. The target is 100 ms.

One run with 400 sales at 20 sales/s had a median of 10 ms, a 99th percentile of 117 ms and a maximum of 139 ms. It used the development profile on an AMD EPYC (Zen 5, with AVX-512 IFMA) whose 32 virtual cores were shared with other builds, at a load average
near 280. The 99th percentile therefore missed the target in that run, and is not verified on an idle machine. The waiting call is answered before the shop's transaction is synced, and the webhook after it.

`standardwebhooks` 1.4.2 from PyPI, the specification's own library, computed the unit test's expected signature, and verifies each webhook that the browser test reads.

## Review

A model that had not written this code read it, and ran a shop with odd input: twelve pairs of TLS files, token ids, paths and queries, a receiver that redirects, and a cancelled request that is paid.

| Find | Result |
|---|---|
| An undelivered `refund.failed` was sent after the `refund.paid` of the same id, since new events precede postponed ones | Fixed. It is deleted when the transfer is pending again or paid. An attempt in flight can still arrive late |
| A call that waited for a request returned `expired` only at the end of `wait_seconds`: after 20 s for a request of 2 s | Fixed |
| A token with the id `.` or `..` could not be revoked with `curl`, which normalizes the path | Such an id is refused |
| A certificate file that is empty, is in DER or starts with a byte order mark is refused with "peer sent no certificates" | Fixed in a [later review](wallet-final-review.md) |
