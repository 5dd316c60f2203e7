# A withdrawal shows the home bank, and lying banks can age an anchor

Status: not a bug

A model testing privacy noted both.

The paying bank of a withdrawal is public, and defaults to the home bank. A bank with 5% of 25 million accounts leaves 1.25 million candidates. Whichever bank pays learns the beneficiary from the claim.
The wallet guide now names the default in its table of what banks learn.

Lying banks can make a context's retries use an anchor that is a few round trips old. They are then in that payment's session already, which shows nothing of the wallet, so the age tells them nothing more.
This is by reading.
