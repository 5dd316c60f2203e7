# Without `hashing.key`, a console credits a reference again

Status: fixed

**Found.** A model testing the console moved a damaged `hashing.key` away, as the error advised. The console started, found no earlier order by its target, and after a restore
credited a lost deposit's reference again.

**Cause.** A missing file meant that the result key had never been replaced, so the console derived another hashing key and believed that it had them all.

**Fix.** An anchor key without `hashing.key` stops the console with status 78. If no backup has the file, the operator moves the anchor keys away and replaces the result key,
after which earlier deposits count as those of a lost key. A console also [rebuilds an index of targets](outdated-target-index-is-kept.md) that another hashing key has made.

**Cost.** Searches by target are incomplete while the index is rebuilt.

**Test.** `starts_without_its_hashing_key_only_after_a_replacement`.
