# A damaged journal silently emptied a mailbox host, and a torn write stopped it for good

Status: fixed

- **Found by:** a model comparing the code with the source of fjall.
- **Symptom:** One zeroed sector deleted 198 of 200 confirmed messages without a log line. A sector that was torn inside the last write made every start fail.
- **Cause:** fjall truncates a journal at the first entry that does not parse, and fails on a batch that parses but has a wrong checksum. The host assumed the opposite of both.
- **Fix:** The host reads the journals before fjall does. It discards a damaged batch if no intact one follows. Otherwise it changes nothing, names the byte, and does not start.
- **Rejected:** A counter of commits beside the store notices the loss only after fjall has truncated the file. Keeping the intact later batches leaves mailboxes whose messages are missing.
- **Cost:** A start reads the journals twice. The check knows the format of fjall 3, and its test fails if that changes. Damage to the very last batch equals a torn write, and the second host has those messages.
- **Test:** `discards_only_a_damaged_last_batch`, and the cases `zeroed_sector_drops_confirmed_mailbox_messages` and `torn_write_prevents_mailbox_host_start`.
