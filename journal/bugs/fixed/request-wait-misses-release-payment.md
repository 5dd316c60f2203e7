# `request --wait` missed a payment from version 0.1.0

Status: fixed

It has the cause, the fix and the test of [the other payments that the command missed](wallet-request-wait-misses-payment.md).
