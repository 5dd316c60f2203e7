# What a statement counts, and what its bundle discloses

Testers found seven wrong statements and seizures with one cause: a balance was the sum of the wallet's states. That depends on when a wallet runs, which the debtor chooses.
They also read later payments with the keys in a bundle. The options below were compared by reasoning, and only the chosen ones were built.

## What a balance is

| Option | Fault |
|---|---|
| The states, with further totals for late notes, transfers and unburned seizures | A court must add five figures, and the closing balance is still not what the account owns. |
| **What the account owns, as far as banks can know** | Chosen. Opening balance, credits and debits add up to the closing balance, and the rows are in ledger order. |

Another account's unabsorbed note can always exist, so no balance is ever called complete. Money that an operation absorbs from before the period was owned at its start, and so belongs to the opening balance.
The exception is an account that could use the first circuit, whose change can be from within the period.

A seizure is the debit, so the opening balance must omit what was seized earlier and not burned. The hold's record has that amount only for the present, and two banks would read different values.
The tracer therefore reads the seizure orders and the traced burns. A seizure before the traced months may have a burn that it cannot find, and the statement then says so.
Subtracting such a seizure anyway would keep a true lower bound, but would understate every later statement of an honest debtor.

## Which notes count

A seizure is safe while `sum` is at most the account's unspent states and notes at the inquiry. A counted note must therefore be unspent, and only two things spend it:

1. **An operation of its owner.** Every operation has a tag and the positions of its notes, and a balance inquiry has the keys of all months. The tracer reads all operations of all 64 subaccounts from the note to the order. If it skips a range because of its limit, it counts no note of that range.
2. **The first circuit.** That needs a flagged note, which descends from the registration's, so an account that has absorbed that note has never used it. It also refuses a held account, and everyone after its retirement.

Under a hold, the circuit lets subaccounts 1 to 63 pay only their own account, so their escrows can be decrypted without disclosing a payment. Subaccount 0 moves only what exceeds the floor, which lowers nothing that is caught.

Custodians need the start of the hold, and the ledger keeps it only while the account is held. Replaying all hold orders would give a stable value, at a cost that grows with the ledger for each group of 200.
The current value is enough, because it can only disappear. The number of accounts that are still held is part of a custodian's cache key, and a console starts a group again when it changes. A released account has a new version, so its balance is of no use anyway.

Using the largest of several inquiries was the other proposal against moves. A hold now decrypts nothing, so a debtor would move its money before the first one.

## A bundle without keys

A balance's pad is `H(k, U)`, so whoever decrypts or checks one needs the month's key `k`.

| Option | Fault |
|---|---|
| Custodians release the pads | A custodian that computes a pad reads the balance, although its bank is no recipient. |
| The recipient proves the pad in zero knowledge | It needs a new circuit and ceremony, and pairings in the Python verifier. |
| The collecting bank signs the balances | One faulty bank could forge an opening balance. |
| **Three recipient banks sign them, or the court** | Chosen. An order without a court key has at least three recipients, and one of three is honest. |

A faulty recipient can withhold its signature. Falling back to the keys would let it bring the leak back, so the bundle then calls its balances unconfirmed. The payments stay proven by shares.

## Why banks still get the keys

| Option | Fault |
|---|---|
| A new key whenever an order traces the current one | A month has 16 bits, and a new key needs a round of dealings. The earlier part of the month would stay open. |
| A key for each day | The same 16 bits last 179 years, but a balance inquiry would need 30 times the shares and tags, banks would reshare 30 times the keys, and wallets of 0.4.0 expect calendar months. |
| Only the recipients get the keys | Custodians could not check their targets, and so would decrypt whatever three banks name. An order for the court alone has no recipient bank. |
| Banks compute the tags without knowing the key | That is a multi-party computation of Poseidon with two faulty parties, for millions of tags in one order. |

## Cost

`measure_2700_balances_over_24_months` took 37 s in one run, at optimization level 1 with 8 threads and a load above 110 on 32 cores. [Its earlier runs](statements.md#measurements) took 35 and 72 s under other conditions, so this shows only that the search adds no order of magnitude there.
That test has no archive. At full size, each account's bucket of deposits and its operations since the first one can be archived, and nobody has measured that.

Both verifiers gave the same rows and balances for 22 bundles of the custodian's tests, with 317 rows.
