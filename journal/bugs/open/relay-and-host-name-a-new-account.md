# A relay or a host can name a new account

Status: open for openings. A withdrawal no longer shows itself

A model testing privacy let four wallets register and withdraw at 800 payments/s (`relay_names_account_and_withdrawal`). The blocks during a client's requests had one opening and one withdrawal, and the first opening after a mailbox's first
read was its owner's.

## Withdrawals

A withdrawal had no notice and no receipt, which told the relay that the block's withdrawal was this client's. It now writes a message of each size to two hosts, at the times at which a payment does. All wallets write the same bytes to mailbox 0,
so a host stores two messages. A relay then sees a payment in a block that has a withdrawal, as it does for hundreds of other clients at 3,000 payments/s. That costs a withdrawal four requests.
`writes_the_same_sizes_for_a_withdrawal_as_for_a_payment` is the test.

The case still counts these withdrawals, because it assumes that each of its clients withdraws. A relay with that knowledge does name the amount.

## Why no fix exists for openings

The circuit makes an opening name its account. A relay knows that a client is new from its first requests and its download of the proving key. To hide one opening among 10,000, its time on the ledger must be independent of the client's
requests over the interval that has 10,000 others. That is 3.5 hours if 25 million accounts open in one year, and longer afterwards.

| Option | Why not |
|---|---|
| A bank holds the opening for a random time | An anchor expires after an hour, and a new account could not pay for hours |
| Submit without a relay, or through two | The first hop still sees the client start at the time of one opening |
| Cover openings | Each needs a registered account, which is a person at a bank |
| `register` reads no mailbox | The host also gets the cohort, which leaves one opening in five minutes at that rate. The first sync would have to be weeks later, and the wallet could receive nothing until then |

The wallet also stores a snapshot right after its opening, which [a restore needs](restore-without-a-snapshot-names-its-account.md). An opening that hides its account needs another circuit. The two parties learn the account's public deposits and holds. They learn no payer, payee or amount of a payment.

`known_issue_first_read_of_a_mailbox_is_far_from_the_opening` shows it.
