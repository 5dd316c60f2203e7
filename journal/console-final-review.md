# Review of the console's last fixes

A model that had not written them read the fixes for payout periods, truncated statements, approved batches and the search for a person, and the larger page cache.

## Finds

| Find | Fix | Test |
|---|---|---|
| An all-bank restart lost a period's anchor, but the database kept its sequence number. When a standby then anchored an overlapping period, the first database skipped its payouts as already exported. A repeated download thus put a payout into a second file, and no checker saw it. | The restart clears that number. The period counts again once the console has read its anchor, so the earlier of the surviving anchors wins. | `lost_anchor_repeats_payout_in_second_file` failed before the change |
| An export that fails with `unavailable` has stored its period. A later export with another end was told to start where that file ends, although nobody had the file. Its payouts would have been in no file. | The error first says to download that file. | None, since only the text has changed |
| A checker was told to look for an uncertain payout in the bank's accounts. They do not show a file that the payment system has yet to execute, so the finding `not_sent` would pay twice. | The page, the error and the manual name the files too. | The same |
| The repeated call for an approved batch with an invalid row said that nothing was credited, although its other rows were. | It says that this call has credited nothing. | The same |
| `Statement::LIMITS` said that a wallet may absorb nothing until it pays. | It names the sync after two days. | The same |
| An export now waits at most 10 s for its anchor. Three tests did not repeat it, and could thus fail on a slow machine. | They repeat it while it is `unavailable`. | |

## What reading did not break

No new test covers these.

| Subject | Reason |
|---|---|
| Two live consoles export at once | Each reads the anchors in ledger order. The console with the later anchor reopens its payouts before its own period counts. |
| The ledger is down | An export needs a current ledger before it stores a period, and its own anchor before it releases a file. |
| What other banks learn | One more anchor of the usual size. A regular schedule suggests that the bank pays by file. Its payout notes were already public. |
| Two faulty banks hide or invent a search end | The search ends are in the trace, whose digest five banks sign. The limit is a constant, and each account keeps its earliest unread operation. |
| The two verifiers | Both read the same fields. Python would accept unsorted search ends that Rust refuses to decode, but no honest bank signs those. |
| The page cache | It changes no durability setting. A database has one writer with 64 MiB, and each reader has 8 MiB. |
| The browser tests | None expects a text that these fixes have changed. They were read, not run. |

## Not solved

- If a restart loses the anchor of a file that the payment system already has, a standby that exports before the first database returns repeats those payouts. No record on the ledger is left to prevent that, so the
  manual's rule remains: start where the payment system's last file ends.

The review also found that `Ing-Marie Berg` lost `Ing` as a title, and so matched `Ann-Marie Berg`. A hyphenated word now counts as a title only if all its parts are titles.
