# A returning console submitted a lift before it had read the fifth approval of a freeze

- **Found by:** a model reading the journal, as the remainder of [an earlier bug](returning-console-submits-lift-before-freeze.md).
- **Symptom:** a console that started with an approved lift and four stored approvals of a freeze submitted the lift at once.
- **Cause:** signing read all feeds to their ends first, and submitting did not.
- **Fix:** both use the same check. Concurrent checks share one reading, and releases have their own job queue, so that they delay no freeze.
- **Cost:** the submission of a release takes one request to each console, and up to 3 s more while one hangs.
- **Test:** `submits_no_lift_before_it_has_read_the_fifth_approval_of_a_freeze`.
