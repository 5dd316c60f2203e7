# Courts' batches, and the check of a seizure

## Problem

A court's system sends about 27,000 holds and 22,000 seizures a day. No officer can read them, and a faulty proposer must not be able to change, add or repeat a row. Execution cannot see balances, so the approving
consoles alone keep a seizure from creating money.

## The signature

The ledger already registers one X25519 key for each court, with which the court decrypts results.

| Option | Result |
|---|---|
| Register a second, Ed25519 key | It needs a new resolution, a new rule and a second ceremony with each court. |
| One HPKE authentication tag for each bank | The batch would depend on the banks' current result keys, and no third party could check it. |
| **Ed25519 with the X25519 scalar** | Chosen. Verification is standard, and compares the key's Montgomery form with the registered key. One scalar then serves two schemes, which we have not analysed ourselves. A court can avoid that by registering a separate key for signing. |

The signed file is the order's document. The existing exchange therefore carries it, the order's id covers it, and the consoles' protocol did not change. The salts of the rows' cases derive from the signature, so nothing else travels.

Every bank parses the list itself, so the result must not depend on the bank. That is why an expiry needs an offset, and why an ambiguous list is refused instead of confirmed.

**A wrong first version.** A bank refused a second order of a batch only while the first was open or committed. A faulty proposer could announce a withdrawal, withhold the revocation, get the batch approved again, and commit both.
The check now asks the ledger for the revocation.

## The check of a seizure

| Option | Result |
|---|---|
| Check at the checker's approval only | One new hold on any of 22,000 accounts during the hours of review would block the whole batch. |
| Approve rows with an outdated version, which the ledger refuses anyway | The bank would sign amounts that it never checked. That is safe only while versions never recur, and a restart that loses blocks can bring one back. |
| **Check on arrival, and store the success** | Chosen. A row that was right at its version stays right. The window in which a change blocks the batch shrinks to the time until five consoles have checked. |

Balances are decrypted only when an officer or a seizure needs them.

The first browser test found that a hold had caught 0.00 of a deposit of 300.00. The wallet had synchronized, but absorbs a note only when it pays. The pages now say that such money is blocked and not counted.

## Measurement

`cargo bench -p septet-bench --bench court_batches` runs seven banks on one machine, without other payments. Each debtor has one operation, in one month. The times run from the upload, and the ten officers act one after the other.
This is one run of a build at optimization level 1, on an AMD EPYC (Zen 5) with 32 cores that other builds kept at a load above 100.

| Batch | Draft stored | Five approvals | Committed |
|---|--:|--:|--:|
| 27,000 holds | 0.8 s | 2.7 s | 5.3 s |
| 22,000 seizures | 74 s | 170 s | 172 s |

In one release run of `6cebbaa4` on 32 Zen 3 cores, those times were 0.3, 1.1 and 1.9 s for the holds, and 22, 51 and 52 s for the seizures.

The proposer decrypts the balances before it stores the draft, and the other six consoles do so together afterwards. That cost grows with the months for which the accounts have existed, which this run does not show.
A routine hold also waits for up to ten minutes if another has just taken effect.
