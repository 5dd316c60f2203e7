# A lost result key cannot be replaced

Status: fixed

**Found.** A model testing key replacements committed a new result key for a bank that had lost the old one. No process of that
bank started.

**Cause.** The check of the configuration and the rotation both read the old key.

**Fix.** The staged key is installed if no database needs the old one. Otherwise the console names the two ways out. Earlier
deposits are then treated like a former operator's.

**Test.** `replaces_lost_result_key_and_credits_no_deposit_again`.
