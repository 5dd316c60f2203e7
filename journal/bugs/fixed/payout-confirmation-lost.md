# Nobody is told to pay when the confirmation is lost

Status: fixed

**Found.** A model using the pages in a browser pressed Enter twice on an approval, and saw only that the request no longer
existed. It also saw a refusal name the approving checker, although a maker had completed the payout.

**Cause.** A completed payout kept neither its request number nor the officer who was told to pay. The page's script suppressed
only a double click.

**Fix.** Both are stored. A repeated request still fails, so that no program pays twice, but with `already_paid_out`, and repeats
the amount and the beneficiary to that officer alone. The script suppresses the second submission of a form.

**Test.** `completes_each_interrupted_payout_once`, and in the browser `test_registration_deposit_and_payout`,
`test_refusal_names_officer_who_was_told_to_pay` and `test_second_enter_sends_no_second_form`.
