# `request --wait` missed a payment after four underpayments

Status: fixed

It has the cause, the fix and the test of [the other payments that the command missed](wallet-request-wait-misses-payment.md).
