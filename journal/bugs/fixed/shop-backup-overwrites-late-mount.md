# A shop overwrote a backup on a disk that was mounted after its start

Status: fixed

- **Found by:** a model [reviewing the shop's backup directory](../../wallet-review.md).
- **Symptom:** If the backup's disk was mounted while the server ran, the next update replaced the copy on that disk, even if that copy had sales that the shop lacked.
- **Cause:** The server compared the backup directory with the shop only when it started.
- **Fix:** Before it replaces a file, the server checks that the directory has the lock file that it holds, and that the database there has the device, inode, size and modification time
  of the one that it last checked or wrote. Otherwise it locks and compares the directory again. A refusal is logged and retried, like any failed update.
  Comparing the rows before every update was rejected, because it reads the whole copy each time.
- **Limit:** The check and the replacement are separate system calls. A program that ignores the lock can write between them.
- **Test:** `keeps_a_later_mounted_copy_with_requests_that_the_shop_lacks` and the three other tests in `backup/tests.rs` of `septet-shop`. They rename a directory instead of mounting a disk.
