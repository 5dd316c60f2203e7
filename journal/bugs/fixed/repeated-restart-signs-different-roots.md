# A repeated all-bank restart could sign different roots

Status: fixed

- **Found by:** a model reading the commit path.
- **Symptom:** A sealed validator could sign an old root, so that the restart never completed.
- **Cause:** It kept each peer's first report, although that peer had withdrawn its consent and voted again.
- **Fix:** Only each peer's last report counts.
- **Test:** `signs_no_root_while_a_bank_has_withdrawn_its_consent`.
