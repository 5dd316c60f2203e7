# A payment's tile named only 8,192 operations

Status: fixed from 1,024 payments/s. Below that rate, the delays already give smaller sets

The observer scored the tile of a second `pay` at 8,227, and a model reading the history noted that this had become an exception to the measure of 10,000 instead of a fix.

A wallet kept a path up to 256 leaves, so it needed 64 nodes of height 4. It now waits for 1,024 leaves if the ledger fills them within 0.5 s, and then requests the new level 5, which is 64 nodes of height 5. A host has those in the
same stored tile.

| Rejected | Why |
|---|---|
| Two tiles of level 1 | Every payment would gain a request |
| 128 nodes of height 4 | The response would grow from 4 to 16 KiB |

The result of `pay` follows its commit 64 ms later on average at 3,000 payments/s (calculated). The payee's receipt leaves before that wait. A host of 0.4.0 refuses level 5, and the wallet then reads the path at the banks.
The test is `names_over_ten_thousand_operations_in_the_tile_of_a_kept_path`. No test asserts the wait.
