# Every committee change was audited as an unclean stop

Status: fixed

- **Found by:** a model reviewing an earlier fix.
- **Symptom:** After any bank had replaced a key or an address, each running console logged that it had not stopped cleanly and that entries could be lost. No release had this.
- **Cause:** A console follows a change with `execve`, which leaves the file that marks a running console.
- **Fix:** The file names the boot, the process id and the start time, which `execve` keeps. A process does not report its own file.
- **Rejected:** Removing the file before `execve`. A snapshot of that moment would look like a stopped console, and the thread that follows changes would need to know about consoles.
- **Test:** `reports_no_unclean_stop_at_a_committee_change`.
