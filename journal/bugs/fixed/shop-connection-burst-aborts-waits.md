# A burst of calls beyond the connection limit aborted a shop's waits

Status: fixed

- **Found by:** a model testing [the limit of waits](shop-connection-limit-aborts-every-wait.md).
- **Symptom:** 1,000 calls on new keep-alive connections made the server close all 100 earlier waits without a response.
- **Cause:** At the connection limit the server drains its oldest connections, and gave their requests 5 s. A wait takes up to 120 s.
- **Fix:** The shop gives them the longest wait in addition. Waits hold at most half of the connections, so draining the others still makes room.
- **Rejected:** Closing the connection after each 503 leaves a race, because the server accepts faster than it answers.
- **Cost:** A client with the token can hold a drained connection for 125 s with an incomplete body.
- **Test:** `tests/cases/shop_connection_burst_aborts_waits.sh`.
