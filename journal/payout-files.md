# One state for each payout by file

Five bugs paid a withdrawal twice or never. All had one cause: a file was a query by time, so nothing stored which file had a payout, whether anyone had got that file, or which files other consoles had made.

A payout now waits for a file, is in one named file, is returned, or is uncertain and listed. Only these events change that:

| Event | Effect |
|---|---|
| A new file | Takes every waiting payout before its end. Its anchored period grows to cover them |
| Another database's period | Its payouts become uncertain, and so do all those of own files that it overlaps |
| Another database's settlement or return note | The payout becomes uncertain |
| A restart of the ledger, or an unreadable anchor | Waiting payouts become uncertain |
| A finding `not_sent`, or `--replace` | The payout waits again |

**Why no payout is in two files.** A console releases a file after it has read its anchor, and so all earlier entries. Of two databases that take one payout, the one with the later anchor has dropped it by then.
A return or a settlement commits its note, reads the ledger, and compares the files again. So either it sees the file, or the file's console sees the note. For the same reason, two files with one period, and so one `MsgId`, cannot both have payouts.

| Question | Rejected | Chosen |
|---|---|---|
| A gap | Refusing it stops a program after every failover in which the standby lacked a payout | The next file takes the payouts |
| A failed export | Moving its payouts into the next file is unsafe, since a copy of the database may have released it | The next file is refused until it is downloaded or replaced |
| A file of which one payout is returned | The same content pays the returned payout. Other content under the same id hides a change. A new id pays the rest twice if the first file was executed | The repetition is refused, and only the treasurer's `--replace` makes a new id |
| The confirmation | A flag can be passed by habit, and does not cover a file that appears later | The newest file's `MsgId` |
| Which foreign file has a payout | An anchor has 32 bytes, which cannot list payouts | Every file that ends after the payout's note may |

If a file's anchor falls between a return's first comparison and its note, the console discards the return, although the note is effective. No console can then pay that withdrawal again. A checker can still settle it as sent, and a maker can enter the return again.

Release 0.4.0 kept the meaning of a period, so the migration assigns each payout to the file of its time, and the audit log shows which files were released. A payout between two files becomes uncertain. That release did not store the periods of other databases, so those have no name.
