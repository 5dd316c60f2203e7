# The consoles' cost per order

## Problem

`starves_no_payer_during_thousands_of_freezes` takes 2,000 orders through five consoles, and failed on two cores.

## Measurements

CPU seconds of that test by role, read from `/proc`, in the development profile. Each row is one run on a shared 32-core
machine. The last column is the load average at the end, which inflates CPU time too, and other parts of the product changed
between the rows. The figures therefore show proportions only.

| Build | Consoles | Proposer's console | Validators | Workers | Load |
|---|--:|--:|--:|--:|--:|
| Before | 578 | 242 | 225 | 91 | 36 |
| The three changes below | 363 | 66 | 150 | 56 | 74 |
| And `opt-level = 1` for the console, which affects only tests | 193 | 36 | 78 | 36 | 34 |
| And SQLite's stable query plans (not kept) | 202 | 38 | 96 | 43 | 40 |
| The third row under `taskset` on two cores, which other work also used | 282 | 50 | 169 | 67 | 283 |

The test passed in every row, the last time in 334 s. The three changes were not measured separately:

- **Overlap was quadratic.** All orders of the test share one document, and each proposal read every earlier order with
  that document. The check now reads an index and one page, and only for a preview or a review.
- **All seven consoles submitted each queued freeze,** because only a committed order counted as submitted, and each
  worker then polled its validator ten times a second for each freeze. A worker now answers that the order is queued, and
  the backup submitters take turns 500 ms apart.
- **The benchmark polled every waiting order,** at up to 1,000 requests per second and bank. It now polls the two oldest.

## Wrong guesses

- SQLCipher looked like the cause. It was 9% of the first profile, and is 19% now. The rest is flat.
- Statement compilation was 10% of one console's call graph. Stable query plans halved the parser's share, and changed the
  total by less than the noise.
- One run after the changes showed almost no gain. `cargo test --test cluster` does not rebuild `septet`, so its banks
  ran the old code.

A bank that does not approve still spends about 10 ms per order, in about ten synced transactions. Group commit would be
the next step. At 40 orders a week it has no use outside this test.
