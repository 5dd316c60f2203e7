# A host name with a trailing dot got a certificate that no wallet accepted

Status: fixed

- **Found by:** a model testing the operator's procedures.
- **Symptom:** After `bank init --host bank.example.` the bank was ready, and every wallet failed with `certificate not valid for name`.
- **Cause:** The certificate keeps the dot, and a TLS client drops it before it compares the names.
- **Fix:** That of [a moved bank](moved-bank-keeps-certificate-of-old-host.md), which also repairs banks that already have such a certificate. The tester's script then passed.
- **Test:** `accepts_another_host_only_from_the_given_certificate_itself` (septet-api) covers a name that does not match.
