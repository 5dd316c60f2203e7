# `request --wait` missed payments

Status: fixed

Models testing the wallet and the upgrade found three ways in which the command waited for ever although a sync found the payment:

- The process was suspended until the workers had forgotten the output.
- The payer had version 0.1.0, which does not derive the tag for which the command waits.
- Four underpayments filled the workers' list for the tag.

The long poll was the only source. The command now also looks the request up in the directories every 5 s, from the last position that it covered, as a sync does. That costs a context and a lookup each time.

`reports_a_payment_that_the_long_poll_misses` shows all three.
