# Many waits for one tag blocked the wallet API

Status: fixed

A model testing the wallet API opened 64,000 waits for one tag. Each that ended scanned all the others under one lock, and the worker answered nothing
for seconds.

The waiters of a tag now share one channel, which the last of them removes.

Test: `keeps_one_channel_for_all_waiters_of_a_tag`. It checks the structure instead of a time, so it does not compile against the old code.
