# Segments were written beneath the mount point of a missing volume

Status: fixed

Found by a model testing the archive and the store, on running banks. The first start left `LEDGER/probe` in the bare directory.
After a volume was mounted there and later went missing, that object passed for the archive's identity.

The archive must now also have its newest or its first segment, unless the probe's text requests a refill. A separate marker
object would not have helped the banks that already have a hidden probe. Cost: one more read of one byte for each upload.

Test: `writes_nothing_beneath_a_volume_that_was_mounted_after_the_first_probe`.
