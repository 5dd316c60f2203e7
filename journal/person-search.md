# The search for a person

## Problem

Courts name people, and every order took account ids or payment references. An officer could search only her own bank's customers.

## Options

These were compared by argument. Only the last was built, and nothing was measured.

| Option | Why it was or was not chosen |
|---|---|
| Decrypt every identity record, and search the plaintext | It needs no trust in the home bank, but discloses all customers for one order |
| Put a threshold-keyed tag of the identity number in each registration | It finds no earlier account, and no name in another spelling. A faulty bank would register a false tag, so the trust is the same |
| Each home bank searches its own records under a committed order | Chosen. It reuses the console's matching, and needs no new cryptography. A bank can omit its own customers, and the result says so |

## Decisions

- **The ledger has a salted commitment.** Names and dates of birth have few bits, so a plain hash could be guessed. A random salt would make a repeated
  request a second order, because the console recognizes repetitions by the action. The salt is therefore a keyed hash of the document's hash and the person.
- **The opening follows the proposal's details** and is present exactly for this kind, so the stored proposals of 0.3.0 keep their bytes and signatures.
- **Execution only records the order.** It shares the arms of the other disclosures, and the existing rule gives every new kind version 4, so versions 1 to 3 refuse it.
- **An answer covers only accounts that were registered before the order.** Otherwise a recipient could ask again for years, and watch the person without a new order.
- **The answering bank attaches the registrations' proofs.** A bank that collects for a court cannot read the accounts, so it could not fetch them. One function then checks
  an answer for a bank, a court and an offline verifier. Sealed answers are padded, because their size would count the matches.
- **A result needs five answers, and late ones are added on request.** Waiting for seven would let one bank block every search. Retrying in the background
  would leave a job for each order while a faulty bank stays silent, and would change a result after its report was printed.
- **An answer that does not match the person is shown as such, and not refused.** Two releases could match differently, and an honest bank's accounts would then be lost.
- **An ambiguous date of birth is refused.** A search field tries both readings of `04/03/1985`. An order that did so would disclose people whom the court has not named.

## Review

A model that had not written the search read it, and found two ways to get a signed "no match" from an honest bank. `reports_an_account_that_a_second_console_has_just_registered` showed both before the fixes.

| Find | Fix |
|---|---|
| One name had to contain every word of the other. `Dr. Anna Müller` and `MUELLER<<ANNA` thus missed `Anna Maria Müller` | A name is also compared without its leading titles, and with punctuation as spaces. Matching any two common words was rejected, because it discloses twins with a common middle name |
| A console answered without the accounts that a second console had registered since its last periodic read of the ledger, and did not count them as unsearched | It reads the bank's actions before each answer |

## Certain and possible matches

The first rule reused the search fields' pattern, and was wrong in both directions: [it found other people](bugs/fixed/person-search-freezes-other-person.md), and [missed customers](bugs/fixed/person-search-misses-customer.md).
No single threshold serves both "disclose and freeze" and "tell the court that nobody matches", so there are now two.

| Option for a weak match | Why it was or was not chosen |
|---|---|
| List it with its record | It discloses a stranger on a similar name |
| Only count it | The officer could not follow it up, and the signed answer would need a new format |
| List the account with an empty record | Chosen. An identify order, which five banks approve, then shows the holder. The format, both verifiers and the padding stay, and a console of 0.4.0 shows such an account as no match |

The collecting console classifies every record again, so the weak matches of an earlier answer or of an earlier release are not selected either.

One shared word is no possible match within a script. About 1,000 of 25 million customers share a date of birth, so a common given name alone would list strangers in most searches.
Orders and records have legal names, so another given name or family name contradicts the order. A person who has changed a name is found only by the identity number.
Ideographs have several readings (`山田` is `Yamada` or `Shan Tian`), so a name with ideographs is a possible match of every name without any that has its date of birth.
