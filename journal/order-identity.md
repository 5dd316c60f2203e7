# What makes two orders the same

**Problem.** A console recognized a repeated order by a hash of its case, document and action, among its own bank's orders. A seizure's action depends on the
ledger, a list gets shorter when its rows have taken effect, a hold can be sent again as urgent, and a court can serve two banks. Each of those held, lifted or seized twice.

**Decision.** The **instruction** of an order is its kind, the hash of its document, and its case number without punctuation, spaces and ASCII letter case. The court's name is
left out, because banks spell it differently and the document implies it. A **row** of a hold, lift or seizure is its account and, except in a hold, its hold id.
All of that is in the order itself, so every console derives it for every bank's orders, including those of 0.4.0.

| Where | Rule |
|---|---|
| Entry of rows | Rows that another order of the instruction has, and that the ledger has not refused, skip the checks against the ledger. If no other row is valid, the result is that order, or a conflict that names a differing value. Otherwise they are invalid rows, and the maker can leave them out |
| Entry of other kinds | A hash of the instruction and the action, for all banks' orders. A search is compared by its person, because each bank salts it differently. Another spelling than a draft's is its correction |
| Approval of a freeze or a disclosure | A bank signs none whose hash is that of an order with five approvals. Its own approval does not count, since split approvals would delay a freeze |
| Approval of rows | A bank signs no order that shares a row with one that it or five banks have approved, unless that has failed, or the ledger has revoked it or passed its deadline. All orders of a signed batch count as sharing a row |

The last rule is the guarantee: two sets of five banks share an honest one, so two orders with a common row never both commit, even if they are entered at the same moment.
A draft, an order with invalid targets and one that this bank has rejected block no entry, so a faulty bank cannot occupy an instruction.

| Option | Result |
|---|---|
| Hash the maker's input | Only the proposer has it, and a list that is saved again differs |
| Include the amount in a row | A seizure of `all` has another amount each time, and a corrected amount would add to the wrong one silently |
| Leave the document out | A renewal or a second instalment in the same case would be refused |
| Let the ledger remember the rows | It needs a key for each of about 50,000 rows a day, for good. Approvers already decide what a document orders |

## Deliberate repetitions

A maker who means a second execution names the earlier order in `repeats`. That is part of the signed details, so every reviewer sees it, and part of the instruction, so the same repetition is again
executed once. A flag would have let a retried script repeat without limit. A committed balance order needs none: it changes nothing, and asks for the balance at its own entry.

**Cost.** Entering one of `n` orders of an instruction reads the other `n - 1`. An order that shares its instruction is approved after the console has caught up with the ledger.
Consoles of 0.4.0 cannot decode a deliberate repetition.

**Test.** `executes_random_instructions_once_in_the_order_of_approval` draws every kind of order but a reveal on seven real banks, with repetitions, queues, key replacements and two stopped consoles.

**Limits.** A second scan of the same paper is another document, and only the table of overlaps shows it. Another bank's freeze or disclosure from before 0.5.0 has no stored hash, so it can be entered again, which moves no money.
Two equal freezes that get their last approvals at the same moment both commit, and so do two searches that banks enter before either is sent.
