# A private read timed out although three banks could answer

Status: fixed

A model testing recovery stopped two banks while two others lacked old history. Up to 13% of commands failed after 20 s. Two of the three complete banks had received the same share, and the
wallet did not start again because three banks held the missing one, of which it expected one to answer.

A bank that has failed no longer counts as a holder, the wallet keeps checking, and the new shares go first to the banks that have answered. `restarts_when_a_holder_lacks_the_table` shows it.
