# A repair showed all peers which entry had been read

Status: fixed

Found by a model reading the store's code. A repair asked for the exact bytes of the damaged entry, even if the private draft of
an order had read it. It now asks for the aligned MiB around them, so each peer sends up to 1 MiB more.

Test: `hides_from_the_peers_which_entry_met_the_damage`.
