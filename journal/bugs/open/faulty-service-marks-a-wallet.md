# A faulty relay or host can mark a wallet

Status: open

- **Found by:** a model reviewing the fixes to wallets' privacy.
- **Symptom:**
  1. A relay that drops a client's writes to hosts sees a payment try its notice four times and wait, and a withdrawal give up its decoy after one try. It can then name the amount of the public withdrawal in that block.
  2. A host that answers a mailbox's read only through the second relay makes that wallet avoid the first for ten minutes, also in later processes. That divides the crowd of its next payment by the number of relays.
  3. A host can choose the version of the freeze list that it returns in a sync. If the list changes, the next payment sends that version to another host or to three banks. With one of those, the host learns the payer.
  4. A host that delays its response to a receipt, or to the snapshot of `receive`, uses up a part of the delay of a `pay` that a script starts next.
- **Cause:** `store_decoy` does not share the retries of `store_notice` and `store_receipt`. `Schedule::record_response` blames a relay for a gateway's silence. No root certifies the list's version. Only a sync records its end as an access.
- **Evidence:** Only read, and not reproduced.
- **Workaround:** Use `--proxy` with Tor for a withdrawal, and wait 5 s between a command and a `pay`.
- **Lead:** Send a decoy as an ordinary notice and receipt. Save a relay's failure only if its connection failed. Round the version, or certify it. Record an access when any command ends.
- **Test:** None.
