# An export to the wallet's own file destroyed the wallet

Status: fixed

A model testing the wallet gave `wallet.bin` as the output of `history --csv`, `receipt` and `request --qr-file`. Each replaced it. The console's
downloads had the same fault, and the QR file, which holds a secret tag, was readable by other users.

We first considered replacing only a file of the export's own kind, but scripts reuse one path for several kinds. `check_export_path` therefore
refuses by location (a wallet's, a bank's or a backup's files, and databases) and by content (keys, key backups, PEM files, credentials and renamed
wallet files). A renamed copy of a database looks like random bytes, and is not recognized. All other commands already refused an existing output.

Tests: `replaces_only_other_exports` and `tests/cases/export_overwrites_wallet.sh`.
