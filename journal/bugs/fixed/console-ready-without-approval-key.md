# A console without its approval key is ready

Status: fixed

**Found.** A model testing the operator's tools restored a key backup from between `resolution propose approval-key` and `submit`.
The console was ready and could sign nothing.

**Cause.** That proposal staged its key under a name that only `submit` looked for, and readiness ignored the key.

**Fix.** The proposal stages it like every other key, and the console also takes the earlier name. A console whose key differs
from the ledger's is not ready and says why. A missing key file is a configuration error.

**Test.** `installs_restored_approval_key_and_is_unready_without_it`.
