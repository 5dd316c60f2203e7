# A form of an expired session is shown to whoever signs in next

Status: fixed

**Found** by a model in a browser. A maker sent a customer's identity record after her session had expired. An auditor then signed in at that browser and saw the record, and the
log had no entry. The sign-in page also had the fields in plain text, in a hidden input.

**Fix.** A form's CSRF token names the officer to whom it was shown. The sign-in page holds the form encrypted under the console's key, with that username as associated data, so
it opens only after that officer has signed in. The view is logged. Keeping the form on the server would have let anonymous requests use storage.

Two related gaps were closed with it. Refused requests are logged by one layer around the pages and the API, and not by each check. Cookies are `Secure` on every production
console, because a proxy in its default configuration does not say that it terminates TLS.

**Tests.** `test_kept_form_is_shown_only_to_its_author`, `test_role_is_refused_other_roles_requests` and `test_cookie_is_secure_behind_proxy` (tests/browser/test_access.py).
