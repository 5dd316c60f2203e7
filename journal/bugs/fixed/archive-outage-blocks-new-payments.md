# An archive outage stopped payments on a quiet ledger

Status: fixed

Found by a model testing the archive and the store, on running banks. A worker builds its table of recent paths from the last
16,384 notes, but only 256 archived ones stayed local. With five archives down and a restart, no wallet could pay.

The last 16,640 now stay, which takes 600 kB. Notes that 0.2.0 wrote keep the old rule, because it may have deleted them, and a
read would find holes. An upgraded ledger is thus fully covered after 16,640 new notes.

Tests: `keeps_the_tiles_of_recent_notes_local` and `reads_no_tile_locally_that_an_earlier_release_may_have_deleted`.
