# A withheld reduction of an issuance limit could stop deposits

Status: fixed

A model reviewing the resolutions found that one bank could keep an approved reduction, and submit it for seven days after five
banks had decided on a higher limit. Reductions were exempt from the order of resolutions, so that a withheld increase could not
void one.

Rule version 3 stores the deadline of each limit's last resolution, and refuses an earlier one. A withheld increase has an earlier
deadline than a later reduction, so it still voids none. The state has the new field only from version 3, so stored and certified
states keep their bytes.

Tests (septet-store): `refuses_a_withheld_reduction_after_the_activation`, and
`rejects_withheld_issuance_limit_after_a_later_one_of_the_same_bank`, whose last assertion had required the bug.
