# A review of the execution of orders

A model that wrote none of these changes read them and tried to break them. This is no audit.

**Read:** the refusal of a seizure whose lift is queued and the lifts' own limit, against [their argument](rule-version-5.md), and the consoles' [identity of orders](order-identity.md), waiting lifts, queued orders and lost orders.
Both changes of execution match the argument.

**Found and fixed:**

- [A seizure passed a queued hold of a better priority](bugs/fixed/seizure-passes-queued-hold.md). On a devnet the court's account received all 500.00.
- [A freeze that two banks entered executed twice](bugs/fixed/freeze-entered-again-freezes-twice.md), with a related remainder in holds and two small regressions.

**Tried on devnets under rule version 5, without a find:** a seizure entered again at another bank, its deliberate repetition and that one again, a second document in one case, the correction of a withdrawn hold, and a key replacement during a lift's approval.
With two banks paused, a hold and an unfreeze took 2 s each, and a lift waited for a hold with three approvals until that had five.

**Changed tests** are as strict as before, with one reversal that the fix intends: a lift without two consoles now waits for a freeze with three approvals and two rejections.

**Read, and not tried:**

- If the proposer of such a freeze is one of the two absent banks, nobody can withdraw it. The lift waits until that bank returns, five approve, or the approval period ends.
- A bank that has approved a wrong hold approves no correction of its rows before the proposer withdraws it. While the proposer is down, only a deliberate repetition or another document helps.
- The case numbers `1/23` and `12/3` have one key, so one document's hold of the same account in both needs a deliberate repetition. `Ö 1` and `ö 1` have two.
