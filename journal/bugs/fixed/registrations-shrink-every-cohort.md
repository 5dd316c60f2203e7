# One bank's registrations shrank every cohort

Status: fixed

Two models, testing the execution rules and privacy, each registered keys whose tags fall into the one fixed sample from which wallets estimated the number of accounts. 204 keys left cohorts of 512 accounts,
and 6,200 keys left 10. Random keys in larger numbers would have done the same, and chance alone once halved a cohort.

A secret random sample stops chosen keys, but not many random ones. A certified count for each bank would need a new field of the checkpoint. The wallet therefore draws a random sample, fetches the certified
registrations of up to 128 of its accounts, and omits the two banks with the most, and two standard deviations. [The protocol](../../../docs/protocol/wallets.md#cohorts) has the formula.
Converting a wallet file discards the old estimate.

| Cost, calculated for 25 million accounts of which two banks have half | Before | Now |
|---|--:|--:|
| Bits of the prefix | 10 | 8 |
| Registrations and deposits that a sync downloads | 1 | 4 times as many |
| Reads for one estimate, which is repeated after 25% of growth | 1 | 258 |

Wallets can now differ by a bit, independently of their accounts. Two banks that hold nearly all accounts make the cohorts large and syncs slow, which is the safe direction.

`splits_no_cohort_for_the_accounts_of_two_banks`, `counts_the_registrations_of_each_bank` and `tests/cases/chosen_registrations_shrink_cohorts.sh` show it. Both original scripts now see 0 bits.
No run had enough accounts for a prefix above 0.
