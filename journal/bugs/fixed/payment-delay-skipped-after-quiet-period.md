# A busy ledger had no delay if it had been quiet

Status: fixed

A model testing privacy saw five payments start 4 to 38 ms after their syncs at 1,244 payments/s. The wallet took the mean rate since its previous sync, which a quiet night lowers.

The wallet now stores two checkpoints, at least 4.5 s apart. It skips delays only if the ledger has gained fewer than 3,285 entries since the older one, however old that is. A wallet that rarely
runs therefore waits on almost any real ledger. We rejected reading the time of a note 2,048 positions back, because on a quiet ledger that note can be in an unavailable archive.

Two faulty leaders could still make the ledger look quiet to a wallet that sees a checkpoint before and after a stall of 4.5 s. We have not tried that.

`is_busy_unless_the_last_seconds_are_known_to_be_quiet` and `restarts_a_session_when_the_ledger_has_become_busy` show it. In the original script the delays are now 507 to 4,382 ms.
