# A review of the fixes in 0.5.0 to payouts and deposits

A model that had not written [these fixes](payout-files.md) read them, and tried to break them on a devnet with a standby console. This is no audit.

| Find | Origin |
|---|---|
| [A lost file hides the payouts from before its period](bugs/fixed/lost-file-hides-payouts-before-its-period.md) | Files that take the payouts of gaps |
| [A replacement succeeds without the replaced payouts](bugs/fixed/replacement-succeeds-without-the-payouts.md) | The new `--replace` |
| [The upgrade pays old gaps unchecked, and changes a file under its id](bugs/fixed/upgrade-pays-old-gaps-unchecked.md) | The migration |

These attempts broke no rule:

| Attempt | Result |
|---|---|
| The approval of a return at one console, during the export of that payout at the other | In ten races, the return won four times, and the file once. Five times neither did, and both consoles listed the payout. A refused return named the file, and succeeded once a maker had confirmed it |
| One `--replace` at both consoles at once | One file had the payouts, and both consoles listed them |
| A restore of a backup from between a file's request and its download | The next file was refused, and the repeated file had the same bytes |

Batches, the issuance limit and request numbers were only read. One lead was not tried: a stored deposit that the ledger refuses for the issuance limit stays reserved, so smaller deposits and returns are `unavailable` until it is credited.

The changed tests are as strict as before:

- `lost_anchor_repeats_payout_in_second_file.sh` only gained checks, and exits 1 on 0.4.0.
- `puts_no_payout_into_two_files` expects a refusal where it had expected other content under one `MsgId`.
- `completes_each_interrupted_payout_once` lost its check of an unknown beneficiary, which `notes_no_settlement_for_an_unknown_beneficiary` makes.
- The browser tests read request numbers from the page. The history check follows the statements' new balances, and requires more of their rows.
