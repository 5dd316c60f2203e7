# `/v1/tags` listed no payment during an archive outage

Status: fixed

A model testing recovery made all archives unavailable. `request --wait` then reported nothing, although the payment was new. A worker first loads the last 20,480 outputs, and retried that for ever
if some were archived.

It now goes on with newer outputs after three failures. The wallet also [looks its request up](wallet-request-wait-misses-payment.md), which alone made the original script pass.
`tests/cases/tag_wait_misses_payment_in_archive_outage.sh` therefore checks the endpoint too.
