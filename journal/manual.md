# A short manual for each reader

## Problem

The 21 pages for users, officers, operators and contributors had grown to 46,000 words. They mixed procedures with internals, repeated each other and `--help`,
and had sentences so condensed that a newcomer could not follow them. Several still described an earlier product: the threat model said that no order selects by person
or period, and the glossary that no order uses the monthly keys.

## Decision

A model rewrote each page for one reader, starting with that reader's first command.

| Text | Where it is now |
|---|---|
| The store's file formats, indexes, state transfer and archiving | [The store's README](../crates/bank/septet-store/README.md). An operator needs none of it, and a contributor finds it beside the code |
| Reasons, derivations and figures of the development profile | The topic's file in this journal |
| Lists of options and of the console's API fields | `--help` and the OpenAPI documents, which cannot become outdated |
| Metrics | Still in the manual, because `/metrics` has no descriptions |

`anchor`, `transfer`, `directory`, `revocation` and `resolution` each have one meaning in the [glossary](../docs/glossary.md). Their other meanings are always
qualified, as in "audit log anchor", "state transfer" and "service directory". Names that programs rely on, such as `has_pending_revocation`, did not change.

## What did not work

The aim was 30,000 words, and the result has 34,500, besides the 3,500 of the store's README. Plain sentences are often longer than the condensed ones that they replace, so most pages shrank by only about a quarter or less.
The rest is reference that nothing generates: error codes, settings, limits, and the benchmark's keys and rules.
