# Two copies can pay one name with two requests

Status: fixed

An id has a request key and a caller key, and an operation has one id nullifier, so the ledger compares only the request key. The first circuit's wallet needed no more, because every payment consumed one flagged note.
Now two copies can pay from different subaccounts. Each scans before its first named payment, but no scan sees an operation that has yet to commit.

**Fixed.** A row with a bare address took both keys from its index among the payee's rows. Two copies with differently sorted or shortened files gave one row two indexes, and the ledger accepted both.
The request key of such a row now derives from its terms. `pays_no_row_twice_from_two_copies_that_number_the_rows_differently` is the test.

A name with two different requests has two request keys, and so has a row whose amount was edited. The ledger now [compares the caller key too](../../wallet-copies.md#both-keys-of-an-id), through the nullifier of a dummy note.
`pays_a_name_once_from_two_running_copies` is the test. These options had been rejected before:

| Option | Cost |
|---|---|
| Let the ledger compare the caller key | One request can then be paid under two names |
| A second id nullifier | A change of the circuit, and a further nullifier to store for every payment |
| Pay each name from the subaccount that its hash selects | Most named payments first need an operation that moves the money there |
| Consume the states of all subaccounts at the start | 64 proofs in every command, since a copy cannot always tell that it is one |
