# Versions of the rules for lists

## Problem

Every console and verifier reads a signed batch's list again, for as long as the order exists. Release 0.4.0 misread some lists, and a corrected reader would no longer match the orders that it had made from them.

## Options

These were compared by argument.

| Option | Why it was or was not chosen |
|---|---|
| Keep every value, and only refuse more at the intake | A merged expiry is ordinary, and would have to be refused |
| Try the current reading, and then the former one | A faulty proposer could choose the former reading of a new batch, and drop its merged expiries. A console that downloads an order late cannot always know that it has committed |
| Sign the version of the rules with the batch | Chosen. Each file has one reading for good |

A new order from a batch of version 1 is entered only if the current rules give the same rows, so a court's own signing program keeps working for every list that was read correctly.
A console of 0.4.0 cannot read version 2, so courts upgrade after the banks.

Both versions share `septet-table`. A change there may report less for version 1, but never more, and must not change a cell's value. New findings therefore become annotations, which the reader of each version selects.
