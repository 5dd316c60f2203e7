# A few chosen registrations shrank every cohort

Status: fixed

A model testing privacy found it with 204 keys. It has the cause, the fix and the tests of [the same find with 6,200](registrations-shrink-every-cohort.md).
