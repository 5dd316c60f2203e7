# Decisions on transfers, beneficiaries and returns

## The problem

Models that used version 0.3.0 in a browser found that a rejection only deleted its request. Another maker, whose daily limit was
unused, was told that the withdrawal "is unpaid", and paid it. A restore revived a rejected request, and a repeated approval said
"Not found". A withdrawal to `not an IBAN` committed, and nothing could return its money.

## Decisions

A request waits, and is then approved or rejected for good. `service/request_states.rs` has the only code that changes that state.
A rejection also binds its reference: no maker makes that transfer alone afterwards.

| How a rejection survives a restore | Verdict |
|---|---|
| A restore voids all waiting requests | It misses a request that is newer than the backup, and a standby that is already running |
| A flagged payout record | Other banks would see each rejection, and it cannot name a deposit's reference |
| The 32 bytes that an audit anchor has for a revocation | Chosen. They hold the request's number and keyed hashes of the reference and the officer, and are encrypted |

If two checkers at two consoles approve and reject one request, the ledger's order decides. [console-review.md](console-review.md) has the case that led to this rule.
At first, a deposit that was already submitted could commit after a confirmed rejection, because it had no note as payouts and returns have. Now a console commits an
*approval note*, and signs the deposit only if no rejection precedes it. The rejecting console looks for that note after its anchor, and confirms nothing if it finds one.
Whichever entry is second, its console sees the first. The note's number is a keyed hash of the request. It costs one more commit for each deposit that needs a checker, and
shows the other banks that the deposit had one. Deposits that were stored by an earlier release get their note before the next submission.
`confirms_no_rejection_of_a_deposit_that_another_console_has_submitted` is the test.

## Beneficiaries

The genesis has no payment scheme, and a currency does not decide one: euros are paid to Japan, and dollars to Germany. The account's
country does. So a beneficiary is an IBAN, by the registry in `iban_validate`, or `BIC/ACCOUNT` if the BIC's country has no IBANs.

The wallet commits to the text as it was typed, and the console derives the canonical form. If the wallet stored that form, a
command of 0.3.0 with spaces in its IBAN would not match its own interrupted withdrawal after the upgrade, and would pay twice.

## Returns

**To whom.** A withdrawal hides its account, and a withdrawal claim is worthless to a thief only because it fixes the beneficiary.
An account that the maker types would make it worth the whole amount. Output 1 of every withdrawal is an empty note of its sender,
also in earlier versions, so its opening proves the account and shows no balance.

**Once.** A return is a deposit whose id derives from the withdrawal without a key. The ledger accepts it once, from any console and
from a successor too. It raises the bank's deposits by what the withdrawal added to its withdrawals, so net issuance is unchanged.
The id links the account to the withdrawal for all banks. An equal amount right after the return's note would do so anyway.

**Never both.** Taking the payout's own record for a return fails: a restored console reads it as an uncertain payout and may pay,
while the first console still has the deposit to submit. A new operation would need a rule version, and changes to wallets and
verifiers. The chosen way uses only the ledger's order:

- Payout notes are numbered from 0 without a gap. A console commits one before it tells an officer to pay.
- Return note `k` says that the maker and the checker have ruled out the first `k` payout notes. It is *effective* unless payout note
  `k` precedes it. That is decided when it commits, and every console computes the same answer.
- A console submits the deposit only after it has seen an effective note. It tells an officer to pay only if it sees none on a ledger
  that has its own payout note.

If note `k` is effective, every payout note from `k` on follows it, so its console sees the return and refuses. The earlier ones are
those that two officers have looked up in the bank's accounts. No program can check that finding, as with a settlement.

That needs each instruction to pay to follow its note at once. A settlement that failed after its note had committed used to be repeated under the same note, which the officers
of a return could have ruled out in between. Each attempt now commits the next note (`returns_no_withdrawal_that_a_repeated_settlement_pays`).

## A successor

Version 0.3.0 listed every payout record of a former operator as paid. Opening all of them would give a checker the bank's whole
history to settle. Now a payout is opened as uncertain when its customer presents the claim, and is not listed before.

## Deposits of earlier releases

The console used to guess three spellings of each reference for ids of 0.1.0, refuse equal amounts without a way to overrule that, and
order pending deposits before every submission. These rules replace that:

- At its start, the console discards each pending deposit that repeats a committed or an older pending one.
- A deposit that only the ledger has, with an id of 0.1.0, counts like one of a former operator: the same account and amount need a
  maker's confirmation. The confirmation is stored with the request, and the approval checks it again.

The lookup of each release's exact id stays. A conversion is impossible, because those references are lost, and a pure cut-off would
credit such a reference again with another amount. For the same reason, the uppercase and the lowercase spelling were
[restored](bugs/fixed/lost-deposit-in-another-letter-case.md).

## Receipts in mailboxes

The ledger knows an account, but not the encryption key that selects its mailboxes. Putting that key in the registration would miss every existing account, and give it to all seven banks.
The console therefore remembers the address that an officer enters. A trigger queues the receipt in the transaction that marks the deposit as committed, which covers every path by which that happens.
Equal deposits have equal commitments, so the console asks its validator for the note's position instead of searching a tile.
