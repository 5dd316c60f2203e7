# An approval reports money that did not move, and a checker lacks warnings

Status: fixed

- **Found by:** a model testing the pages in a browser.
- **Symptom:** Two overlapping batches were both reported and logged with their whole sum. A rejected batch in another order, and a disabled maker's request, had no warning. An uncertain payout lacked the beneficiary that the books had, and a batch's page lacked its total.
- **Cause:** Each answer was built from the request, and a batch was identified by the hash of its rows in their order.
- **Fix:** An approval returns and logs what it has credited. A batch with the rows of a waiting or rejected one gets that one's reference, and one that shares references with any of the last 20 rejected batches gets a warning. An open payout takes its beneficiary from the books.
- **Rejected:** Sorting the rows before hashing would forget the batches that 0.4.0 has stored.
- **Cost:** None.
- **Test:** `test_overlapping_batches`, `test_request_of_disabled_maker`, `test_settled_payout_names_no_later_maker`.
