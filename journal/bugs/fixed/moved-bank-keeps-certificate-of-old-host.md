# A bank that changed its host was ready, but no wallet reached it

Status: fixed

- **Found by:** a model testing the operator's procedures.
- **Symptom:** After five banks had moved as the guide says, every sync failed with `certificate not valid for name`.
- **Cause:** The certificate of `bank init` names the hosts of that moment, and no command issues another.
- **Fix:** A wallet accepts the published certificate itself at any host. Only that bank has its key, so the name adds nothing. A certificate that a published authority issued still needs the name.
- **Rejected:** Refusing the resolution would add a step with another program, and would miss a move that is only written into `bank.toml`.
- **Cost:** None on the payment path. Wallets of 0.2.0 still check the name.
- **Test:** `accepts_another_host_only_from_the_given_certificate_itself` (septet-api).
