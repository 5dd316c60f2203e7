# Each kill of a shop added 2,048 watched requests

Status: fixed

**Found** by models in load runs. The wallet file and the work of each sync grew with every start that followed SIGKILL.

**Cause.** Only an orderly stop cancelled the unissued requests. After a kill, the directory equals a copy of a running server that went on to issue them.

**Fix.** The server keeps the range of its unissued indexes in a locked file of `/dev/shm`, which no backup puts back, and updates it before each request. The next
start cancels that range. Trusting the database was rejected because it loses payments, and issuing the old pool again because two copies would share tags.

**Cost.** One write to memory for each request. [A power loss](../fixed/wallet-and-shop-work-grows-with-load.md) still leaves the pool watched.

**Test.** `stops_watching_the_pool_of_a_killed_server` and `watches_a_request_that_followed_the_copy_of_a_running_server`.
