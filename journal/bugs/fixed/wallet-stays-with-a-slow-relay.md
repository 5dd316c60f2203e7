# A relay that kept sending bytes was never replaced

Status: fixed

A model testing the shop limited one relay to 400 kbit/s, and new wallets then needed five minutes for the proving key (`slow_relay_delays_first_payment_for_minutes`). A model testing the relays let one stream random bytes in place of
each page, and every sync failed (`relay_padding_stops_delivery`). Any arriving bytes postponed the hedge, although nothing authenticates them before the last, and each response made its relay the preferred one.

A transfer of over 3 s now demotes its relay and gets one hedge, and a part of a key that has under 200 kB/s for over a second changes the relay too. If all other relays have been that slow, the client's own link is, and there is no hedge.
On such a link, one transfer for each further relay is thus duplicated. We rejected a limit on the size of each response, because the relay could simply send more slowly.

The tests are the first case and `hedges_a_relay_that_streams_bytes_without_end`.
