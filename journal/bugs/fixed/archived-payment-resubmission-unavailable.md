# An archived payment could not be resubmitted

Status: fixed

Found by a model testing the archive and the store, on running banks. Resubmitting an archived payment, or spending its nullifier
again, got `unavailable` from every bank. The admission check answers a whole group, so it never reads the archive, and nothing
else looked.

After `unavailable`, the request itself now looks up the first nullifier as a wallet would, within its 3 s. It holds no place in
the admission window meanwhile. Other payments do no more work.

Test: `check_resubmission`, in `serves_and_repairs_archived_history_and_pays_without_an_archive`.
