# A worker of 0.2.0 admits a console of 0.2.0 under rule version 3

Status: open

**Found.** A model testing [the refusal of old consoles](release-console-transfers-under-rule-version-3.md) upgraded only one bank's validator, against the changelog's steps. That bank's console credited a Cyrillic reference that its upgraded standby had credited.

**Cause.** The check is in the worker, and only a validator stops at a rule version that it lacks.

**Left to try.** A validator could refuse its own workers of 0.2.0 under version 3.

**Test.** None, because it needs the programs of 0.2.0.
