# `resolution submit` failed while its validator restarted

Status: fixed

**Found** by a model testing operator procedures. A submission directly after another change of the committee failed at once with `this bank's validator does not answer`.

**Cause.** Every validator restarts at such a change. The command waited 60 s for its workers, but sent its first query to the validator only once.

**Fix.** It repeats its queries for 60 s, and reconnects if the change has replaced its bank's own keys or addresses.

**Cost.** With a stopped validator, the command prints the cause at once and fails after 60 s.

**Test.** `submits_a_resolution_while_the_validator_restarts` (tests/console/committees.rs).
