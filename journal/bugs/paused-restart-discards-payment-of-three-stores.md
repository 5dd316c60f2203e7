# A pause makes a restart discard a payment that three stores hold

Status: open

A model testing [the fix for four stores](restart-discards-payment-of-four-stores.md) erased five consensus logs, and paused the three validators that
held an acknowledged payment for 3 s just after the seventh consent. All four runs discarded the payment.

By reading, a bank chooses its root 2 s after the seventh consent, whether or not the other banks' signatures have reached it. A longer delay would
only move the problem. Each bank should fetch those signatures by request before it chooses. That changes the protocol, and we had no time to build
and review it.

Test: `known_issue_keeps_a_payment_whose_three_holders_get_signatures_late`, which withholds the signatures instead of pausing the banks.
