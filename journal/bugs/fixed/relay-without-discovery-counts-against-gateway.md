# A relay without a discovery document counted against the gateway

Status: fixed

Found by a model checking the code's assumptions about RFC 9458. With five standard relays and one of Septet, most new wallets failed their first sync.

**Cause.** A relay's refusal of `/v1/discovery` counted as a failure that the gateway may have caused, and a request ends after three of those.

**Fix.** That refusal is the relay's failure, so the request continues with the other relays.

**Cost.** A wallet without keys can show its network address to more than three relays.

**Tests.** `blames_no_gateway_for_a_relay_without_a_discovery_document`, which replaces the case `wallet_gives_up_before_relay_with_discovery.sh`.
