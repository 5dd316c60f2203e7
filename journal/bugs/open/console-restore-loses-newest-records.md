# A console's restore loses the records that are newer than its backup

Status: open

- **Found by:** a model reading the known issues.
- **Symptom:** After a lost disk, the officers, drafts, reviews, transfer requests and audit entries since the last backup are gone. The audit log reports the gap. No money is lost or doubled, since the ledger has those records.
- **Cause:** Those records are on one disk until a backup copies them.
- **Partial fix:** The package made a backup every six hours, and now makes one five minutes after the previous one has ended. It keeps the two newest, and the last of four periods of six hours. A review noticed that a console which starts empty would then remove the newest good backup within ten minutes, so a backup with a larger database stays.
- **Cost:** 72 times as many copies, and room for five instead of four.
- **What remains:** Five minutes and the time of one copy. Losing nothing needs a second disk that each write waits for, which is replication. Putting the records on the ledger would show other banks when officers work, and stop the console in an outage.
- **Only read:** A backup that overlaps a restore can copy records from before it and content from after it, and the script removes the incomplete directory of a manual backup.
- **Test:** The case `automatic_backup_restores_console` covers what is kept. Expected to fail: `known_issue_keeps_a_draft_that_is_newer_than_the_backup`.
