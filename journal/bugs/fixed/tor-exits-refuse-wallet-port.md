# Some Tor exits cannot reach the wallet API

Status: fixed

- **Found by:** a model that compared the defaults with Tor's source. Nothing was run through Tor.
- **Symptom:** An exit with Tor's reduced exit policy refuses the wallet API's default port, 7708. Wallets can use only the other exits.
- **Cause:** That policy allows a list of well-known ports. A worker cannot simply listen on 443, because its systemd unit has no capability to bind that port.
- **Fix:** Without `--base-port`, `bank init` gives port 443 to the first worker of each host that is not local, and the unit has `CAP_NET_BIND_SERVICE`. Existing banks keep their ports, because wallets have stored them.
- **Not verified:** Nothing was run through Tor, or under systemd.
- **Test:** `serves_wallets_on_the_https_port_of_each_public_host`.
