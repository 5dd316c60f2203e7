# One call beyond the connection limit closed all of a shop's waits

Status: fixed

**Found** by a model testing the clients. With 4,096 long polls open, one more call made the server close them all without a
response. That can also explain a long poll that an earlier load run lost.

**Cause.** Long polls could fill every connection, and the server makes room by draining active connections.

**Fix.** Long polls get half of the connections, which are now 8,192. One more gets `unavailable` at once.

**Test.** `refuses_a_wait_beyond_the_limit_and_answers_the_others`.
