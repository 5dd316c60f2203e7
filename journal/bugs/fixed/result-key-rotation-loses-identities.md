# A new result key after a restore loses later identity records

Status: fixed

**Found.** A model testing key replacements rebuilt a machine, replaced its keys, and found a later customer without a name.

**Cause.** The database had one identity secret. The rotation had to guess whether a restore still needed it, and either guess
could be wrong.

**Fix.** The database keeps every secret that it has had, and tries each to recover a record. Every rotation draws a new one for
later registrations. The old ones open only records that the database holds anyway.

**Test.** `renews_identity_secret_and_recovers_with_former_one` and `keeps_confirmed_work_through_random_restores`.
