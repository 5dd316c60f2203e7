# `sync --full` missed a request whose index an old copy had reissued

Status: fixed

**Found** by a model testing the wallet. A backup synced and issued a request. The 120.00 that the same index had received earlier
was never found.

**Cause.** The reissued index was watched from the present position, and a full sync rewound only unissued indexes.

**Fix.** A [plain sync](wallet-old-copy-reports-spent-balance-as-current.md) finds that payment, `request` syncs first, a new
watch starts at the last sync, and `sync --full` rewinds every index. Cost: `request` takes a sync, or `timeout_seconds` if the
banks are silent.

**Test.** `finds_what_a_newer_copy_did_in_a_plain_sync`.
