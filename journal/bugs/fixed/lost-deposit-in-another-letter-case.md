# A lost deposit of release 0.1.0 was credited again in another letter case

Status: fixed

- **Found by:** a model [reviewing the console](../../console-review.md#limits). No release had this bug.
- **Symptom:** A console without the record of the deposit `INV-7` of release 0.1.0 credited `inv-7` with another amount. Version 0.3.0 refused that.
- **Cause:** Release 0.1.0 derived a deposit's id from the exact spelling. Commit `2966ef13` removed the ids of the uppercase and the lowercase spelling from the lookup.
- **Fix:** The lookup has the same ids as in 0.3.0 again. A maker's confirmation does not overrule a match.
- **Limit:** As in 0.3.0, the hash does not reveal an original in mixed case or with other punctuation. Another spelling of it is noticed only if the account and the amount are the same.
- **Test:** `refuses_a_lost_reference_of_release_0_1_0_in_another_letter_case`.
