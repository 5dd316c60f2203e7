# A wallet command can hang, or keep failing on a slow link

Status: open

- **Found by:** a model reading the journal.
- **Symptom:**
  - While no three banks answer, a faulty bank that sends 4 KiB every 15 s [delays the error](../fixed/hedged-reads-fail-on-slow-link.md) for up to 30 minutes.
  - After a committee change, a page of old receipts starts up to 64 searches at the banks at once, and one failed search discards the page.
  - A shop that starts without any relay or bank, and has a receipt of over 10 s in its mailbox, may credit no newer receipt of that page.
- **Cause:** Arriving bytes count as progress in `banks/schedule.rs`, and `look_up_receipts` succeeds or fails as a whole.
- **Evidence:** Only read, and not reproduced.
- **Lead:** Bound the whole request, and keep the result of each search.
- **Test:** None.
