# Clients keep the blocks of a replaced restart if the new root is higher

Status: fixed

- **Found by:** a model reading the [restart links](../../restart-link-review.md).
- **Symptom:** After a restart, the operators found the missing disks and restarted again from them. A deposit from between the restarts stayed committed in the console, and the customer had 76.00 instead of 126.00. A wallet's position counted as kept too, and `network.json` kept a directory whose proof no longer verified.
- **Cause:** Clients compared their blocks only with the roots of the chain's restarts. A restart that replaces another has lost every block above the earlier root, whatever its own root is. The network file removed its directory only for the error `LostBlock`, which needs the replaced link.
- **Fix:** A position is lost if the chain has replaced its restart, and a console then compares all its records. The network file removes any directory that the new chain does not verify.
- **Test:** `loses_the_blocks_of_a_replaced_restart_below_the_new_root`, `removes_a_directory_of_a_replaced_restart_from_a_network_file`, and the case `second_restart_from_found_disks`.
