# Review of the commit path, snapshots and committee changes

A model that wrote none of this code read it at `826560f`, against the protocol pages and the sources of commonware and `object_store`. It ran
nothing. This is not an audit. It found no fork, leak or loss of an acknowledged payment, and seven lesser faults.

| # | Scenario | Outcome |
|---|---|---|
| 1 | After a change of the committee, `recovery restart` on an empty disk agreed in the founding committee, and the validator silently dropped that consent | The command enters the newest known committee. A consent that is still dropped is logged |
| 2 | An unmounted archive directory passed the probe, so segments were written beneath the mount point and then deleted locally | Each upload first requires the earlier probe object |
| 3 | commonware's runtime calls `syncfs` at each start, so a change of the committee waits for every process's dirty pages. That may explain [a gap of 26 s](member-replacement.md), which we did not check | Needs a change of the library. The guide asks for a dedicated file system |
| 4 | `get_range` buffers a body of any size before it compares the length | A read stops at the requested length |
| 5 | Five keys of an ended epoch could certify a false snapshot for a recovering bank | Three banks must offer such a snapshot |
| 6 | After a power loss just behind a change of the committee, banks could serve only a certificate that lagging banks refuse | The change's certificate is recorded at every start. No test reproduces the scenario |
| 7 | A peer that guesses its vote's offset in the consensus log can embed a valid frame. If a power loss tears exactly the enclosing frame, the validator reports a corrupt log | Left. The operator deletes the log, which is safe while five other banks vote |

## Assumptions that hold

- Simplex passes a vote to our log before any certificate that contains it, and a notarization before its finalize vote. Its replay restores the rule against nullifying.
- `write_at` with `SYNC` uses `RWF_DSYNC`, and creating or removing a blob syncs its directory.
- `LocalFileSystem` with `with_fsync` syncs before it renames. Septet uses no conditional put, multipart upload or listing.

It did not read the ordering pool, the store's manifest and backfill, the execution of replacements, or S3's retries and TLS.

## The fixes and the overload changes

A second model read these fixes and the changes up to `2828435`, and found four more faults. Only the first fix has its own test.

| Scenario | Outcome |
|---|---|
| Fix 1 erased a halt of an earlier committee | A halted log enters no committee |
| A poll at the bank that had admitted the payment slept for its hold, up to 2 s in a stall | It joins the payment in flight at once |
| A freeze could cancel the verification of a batch that a vote waited for | A batch that another bank relays is never abandoned |
| Two banks that flood a worker's verifier can make it refuse backups, so a dropped payment waits for the retry after 750 ms | Left, and not measured. A verifier thread for wallets alone would prevent it |
