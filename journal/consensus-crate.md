# Consensus in a crate of its own

## Problem

The validator's `ordering`, `consensus` and `log` modules imported each other. The engine's adapter reached into the `Orderer`'s log, inbox,
peers and clock, and any method of the `Orderer` could change the vote state. The data path is about to be rebuilt for banks of many machines,
and nothing but care would have kept that work away from vote safety.

## Options

| Option | Result |
|---|---|
| Move only the engine and the log | Small, but the rules for when a validator may vote, and the restart, would still sit beside the batch pool |
| Move all of `ordering` | The pool, admission and proposals are the data path itself |
| Move the engine, the log, terms, startup and the restart's agreement; the validator implements a trait | Chosen |

The choice of a restart's root stays in the validator, because it reads the ledger store and asks the workers. The term monitor stays too: it only
fires timeouts early, and a nullify vote is always safe.

## Why it changes no vote

The moved code is the same, with calls through `Application`. One check changed its position. A validator whose log may lack a notarize vote of a
view withholds that vote. The `Orderer` used to check this after it had validated the block. The adapter now checks it before it asks the
application at all, so no application can skip it. The check reads only the log's status, which is set before a signing engine starts and can only become `Incomplete`
while it runs, which ends that engine. It therefore withholds the same votes.
The one difference is that an invalid proposal in such a view is not reported, and ends by timeout.

`Consensus` gives the application no way to change the vote state. It can append blocks, prune them, and queue a broadcast behind the log.
