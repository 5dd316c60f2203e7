# Merging notes

The wallet no longer merges notes. It absorbs them into [account states](account-circuits.md).

**Problem.** A payment has two inputs, so a merchant pays one proof for each note that it receives. Input 0 must have the
registration flag, and a new wallet has one such note, so 1,000 merges in sequence would wait for 1,000 anchors: 17 minutes.

**Planner.** A merge can also create an empty flagged note, which doubles the next round at no extra proof, up to 32
payments a round. A payroll splits its funds in the same way. Each plan depends only on the current notes, so an
interrupted command resumes without a saved plan. The unit tests bound 1,000 notes at 42 rounds and 1,031 payments, and
1,000 payroll rows at 48 rounds and 1,070 payments.

| Command, with real proofs | Time | Load average on the 32 shared cores |
|---|--:|--:|
| Spend 1,000 notes | 74 s | About 45 to 85 |
| The same, earlier | 143 s | About 120 |
| Pay 1,000 payroll rows | 167 s | About 120 |

The floor is one anchor a round, or about 42 s. A proof takes about 0.3 core-seconds, so below about eight free cores the
prover is the limit.

**Larger rounds gained nothing.** The guess was that half of the time on eight cores is the wait for anchors. These are
single runs, with the banks on the same eight cores:

| Payments a round | Spend 1,000 notes | Pay 1,000 rows |
|--:|--:|--:|
| **32** | 74 s | 69 s |
| 128 | 78 s | 76 s |

A profile of a payroll on a loaded machine showed about 0.5 core-seconds a proof, with the prover's field arithmetic at
the top. So eight virtual cores are mostly proving, and 96 more splits cost about what 20 fewer rounds save.

## Is a wider circuit needed?

Each input costs about 7,000 constraints. Seven inputs would fit in 2¹⁶ and absorb six notes for about 10,000 constraints
each, against 24,561: 2.5 times less proving, and a sixth of the ledger entries. These figures are calculated, not built.

For the merchant it is not needed: 10,000 receipts a day cost 50 core-minutes. A second circuit would need its own
ceremony, and would show which payments are merges. The cost that matters falls on the banks. If every payment goes to a
merchant that rarely pays, merges double the ledger's traffic, so a capacity plan must count them as payments. The wider
circuit is worth adding when that capacity becomes the limit.
