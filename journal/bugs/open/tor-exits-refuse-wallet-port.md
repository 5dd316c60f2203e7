# Some Tor exits cannot reach the wallet API

Status: open

- **Found by:** a model that compared the defaults with Tor's source. Nothing was run through Tor.
- **Symptom:** An exit with Tor's reduced exit policy refuses the wallet API's default port, 7708. Wallets can use only the other exits.
- **Cause:** That policy allows a list of well-known ports. A worker cannot simply listen on 443, because its systemd unit has no capability to bind that port.
- **Fix:** None yet. [Relays](../../oblivious-transport.md) listen on 443, but the shipped wallet does not use them. An operator can forward port 443 to a worker, and publish that URL.
- **Related:** The wallet's hedging delays and timeouts have not been measured with Tor's latency either.
- **Test:** None.
