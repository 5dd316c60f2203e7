# The IBANs of Pakistan and Honduras were refused

Status: fixed

**Found** by a model comparing the IBAN library with the registry.

**Symptom.** The error suggested `BIC/ACCOUNT`, in which a mistyped IBAN committed.

**Cause.** The library's table lacks both countries, and that form verified nothing.

**Fix.** Both formats are accepted. An IBAN after a BIC is verified, which also covers territories such as Jersey.

**Rejected.** Requiring an IBAN for these BICs, which would keep banks from paying the withdrawals that have committed in that form.

**Test.** The tests of `beneficiary.rs`, and the case `withdrawal_refuses_ibans_of_pakistan_and_honduras.sh`.
