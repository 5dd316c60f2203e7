# The download of a search's court package fails

Status: fixed

**Found.** A model testing the console saw `order download` write the file, and then call it "not a Septet bundle".

**Cause.** `check_sealed_bundle` did not know this kind.

**Fix.** It decodes that kind too, and returns its silent banks.

**Test.** `finds_the_accounts_of_a_person`, which now downloads with the command. The original case was `court_package_of_person_search_fails_download.sh`.
