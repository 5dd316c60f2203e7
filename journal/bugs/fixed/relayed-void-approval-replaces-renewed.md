# A relayed void approval could replace the renewed one

Status: not a bug

A model reading the console noted that it takes the approval keys from every answer of its validator. With a ledger copy from before a
key replacement, the renewed approval would look void, and a relay's void one would replace it.

We restored such a copy and stopped the other validators. The validator answered every query with "has not caught up" for five minutes.
It serves only once a block with its startup nonce is certified, and that block is above every checkpoint that any bank served before.
A console thus never gets keys that are older than those under which it accepted the renewed approval.
