# Replacing the circuit

## Problem

The ceremony ran once, so a flawed circuit or a leaked trapdoor had no remedy on a running ledger.

## Decisions

| Question | Choice | Why not the alternative |
|---|---|---|
| Reuse phase 1 | No | It would save time, but a leaked `tau` would survive the replacement |
| When a retirement applies | From the next entry | A grace period would let a forger continue. Banks that want one submit the resolution later |
| Reuse a version number | Never | A withheld resolution could reopen a ceremony, and a verified proof could become invalid |
| A retired key in a worker | Kept until it restarts | Dropping it would fail a batch in flight, with all its other payments |
| Proving keys of absent banks | Workers download them and check the certified hash | Copying files needs an operator at every bank |

## Checks under load

The proof simulator needs the trapdoor, which nobody has after a real ceremony. So there are two tests, in
`cargo test --workspace --test cluster circuits -- --include-ignored`. Both use the development profile and the history checker, and
ran on a shared 32-core machine, so their times are no performance figures. Both give the one existing constraint system new
parameters; only the small ceremony of `tests/operations/ceremony.rs` runs for another.

| Test | Payments acknowledged | Longest commit gap | Violations |
|---|--:|--:|--:|
| Test parameters are added and version 1 is retired at 100/s while two banks are down. Real wallets then pay through a quorum that needs both | 603 of 603, 9 with real proofs | 169 ms | 0 |
| The full-size ceremony at 300/s, with one bank cheating and one silent. After the retirement, real wallets spend funds that predate it | 126,516 of 126,516, 88 with real proofs | 389 ms | 0 |

The ceremony took 902 s at a load average of up to 380, so the 420 s of payments covered only its start. One honest bank exceeded
the turn timeout of 60 s, and the next one went ahead. In a second run it took 562 s, and 126,634 of 126,634 payments
were acknowledged, with a longest commit gap of 1.6 s and no violation.

## Upgrading the release under load

The `septet-bench` of `0cf39a3` prepared seven banks and sent 500 payments/s for 70 s with `--history`, beside its real wallets. All
banks were stopped during the run and started with the binary of `de1c090`, and rule version 2 was activated 10 s later. A freeze
preceded the upgrade. Its unfreeze and a reveal of 1,000 payments, sampled from the whole run so far, followed it. The old checker cannot connect
to new validators, so the new `septet-bench check` judged the old history.

| Run | Payments acknowledged | Longest commit gap | `audit ledger` | History check |
|---|--:|--:|---|---|
| 1 | 33,774 of 33,774, 48 with real proofs | 0.95 s | valid | not run: the fault log had no period |
| 2 | 33,765 of 33,765, 38 with real proofs | 3.4 s | valid | 0 violations |
