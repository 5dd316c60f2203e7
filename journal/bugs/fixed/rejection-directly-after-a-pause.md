# A console rejects an order directly after its standby has approved it

Status: fixed

**Found.** A model that fixed [a related bug](resumed-console-discards-published-order.md) noted that `order reject` succeeded until the resumed console had read the relays again.

**Cause.** A rejection was checked against the database alone.

**Fix.** A rejection first asks each of the other six consoles for the end of this bank's statements, and reads up to there.

**Limit.** It goes on without a console that has not answered within 5 s, or that runs 0.2.0, because one bank must not block it. It then [misses an approval](rejection-misses-approval-at-silent-relays.md) that only such consoles hold.

**Cost.** Six calls for a rejection, and 5 s while a console is down.

**Test.** `refuses_a_rejection_directly_after_the_approval_of_a_standby`.
