# The shop did not work with some common clients and receivers

Status: fixed

**Found** by models testing the shop and reading its specifications.

**Symptom.** It refused `null` in an optional field, sent webhooks without `User-Agent`, ignored a date in `Retry-After`, and its checkout page failed without `AbortSignal.timeout`, as in Safari 15.

**Cause.** Each was a default of a library, or an assumption about the other side.

**Fix.** `null` is the default value, the header is sent, both forms of `Retry-After` count, and the page uses an `AbortController`.

**Test.** `reads_null_as_the_default_of_an_optional_field`, the receiver of the webhook tests, `reads_both_forms_of_retry_after`, and `test_checkout_page_shows_a_payment_live`. The cases are `shop_refuses_null_optional_field.sh`, `webhook_lacks_user_agent.sh`, `webhook_ignores_retry_after_date.sh` and `checkout_page_never_shows_paid_in_safari_15.sh`.
