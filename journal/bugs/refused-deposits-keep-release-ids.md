# Deposits that a console of 0.2.0 stored under rule version 3 keep their old ids

Status: open

**Found.** A model testing [the refusal of old consoles](release-console-transfers-under-rule-version-3.md) entered eight references at one, and again in look-alike letters. After its upgrade, most were credited in both spellings.

**Cause.** The stored deposits are submitted at once, and each is compared only with committed ones. Their ids are those of 0.2.0, which the ledger cannot relate.

**Left to try.** Submit stored deposits with the same folded reference one at a time. New ids would be unsafe if the old bytes were ever sent.

**Test.** None, because it needs the programs of 0.2.0.
