# Stalls without a known cause

Status: open

Models testing release 0.2.0 saw two networks stall on an overloaded machine, one for over seven minutes, and a third that was not ready after 90 s.
Earlier runs had a gap of 26 s at a committee change, 125,073 closed requests, collapsed wallet sessions, and six wallet tests that failed together
once. The logs are lost.

Several fixed bugs could explain some of them: [a lost certificate](../fixed/state-transfer-awaits-lost-certificate.md), [a slow
fetch](../fixed/silent-bank-delays-batch-fetch.md), [a full log pipe](../fixed/full-log-pipe-blocks-bank.md) and [the file
limit](../fixed/idle-connections-stop-worker-at-file-limit.md). We have not shown that any did. A model then ran that release through 112 power losses and 21
committee changes at load averages of up to 295, and reported no unexplained stall.

There is no test, because nothing reproduces them.
