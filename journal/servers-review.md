# A review of rule version 5, and of fixes to the servers

A model that wrote none of these changes read them and tried to break them. This is no audit.

## Rule version 5

[The argument](rule-version-5.md) was compared with the code. Determinism, the replay of versions 1 to 4, activation with both queues in use, the order of releases, the bounded waits and
the 3 s hold. Two of its claims failed in execution tests whose controls passed under version 4. Both went to its author:

| Claim | Counterexample |
|---|---|
| A restriction that passes a queued release only blocks more | A seizure passed the queued lift of its own hold, and took the money |
| No restriction waits for a release | Queued lifts filled the routine queue, which then rejected a hold |

## Servers

The review read the paged entries, the check of a mailbox host's journal beside fjall's source, the PostgreSQL connections, the services' saved committees and `init`, `key status`, `key backup`, the console's
start entries and hashing key, and the backup script. Each find has a test that failed on the real programs:

- [A standby without a backup credited a deposit again](bugs/fixed/standby-without-backup-credits-again.md), a remainder.
- [A committee change was audited as a crash](bugs/fixed/committee-change-reported-as-crash.md), a regression like the next three.
- [A message could imitate a batch of the journal](bugs/fixed/message-imitates-journal-batch.md).
- [An unusable `committees.bin` prevented a start](bugs/fixed/saved-committees-prevent-service-start.md).
- [`init` kept the certificate of another host](bugs/fixed/service-init-keeps-certificate-of-another-host.md).

Release 0.4.0 wrote 28,800 messages to a host on an ext4 loop image, which rotated its journal. After that and after each of three runs of the new code under 24 writers, the host was killed and
started on a copy of the image, without the unsynced pages. It started each time, with at least as many messages as it had confirmed. No write was torn in those runs.

The changed tests are as strict as before, with two notes. Most execution tests of accounts and holds now run under version 5 only. `anchors_log_at_start` requires the anchor within a minute, not at once.

## Read, and not tried

- A console that starts empty after a lost disk replaces the two newest automatic backups within ten minutes. The last one of the previous six hours remains.
- A backup that overlaps a restore can copy records from before it and content from after it.
- The backup script removes the incomplete directory of a manual backup in the same directory, which then fails.
