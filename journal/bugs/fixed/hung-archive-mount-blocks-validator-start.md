# A hung archive volume kept the validator from starting

Status: fixed

Found by a model testing the archive and the store, on running banks. Opening the archive resolved the directory's path, without a
timeout and before the store opened. The first call now does that, on the archive's threads and within its timeout.

Test: `resolves_the_directory_only_within_a_call`.
