# The upgrade from 0.3.0, under load

The upgrade tests open archived data of each release, but none had upgraded a running network with the programs of both. A model that wrote none of the product followed the changelog as an operator, and kept the
procedure as [`tools/upgrade-check`](../tools/upgrade-check/README.md), which lists what it compares.

All runs used release builds of `fa8179a` and `c48464dd`, and 300 payments/s from each generator. The machine was an Intel Xeon (Emerald Rapids) with 32 vCPUs and AVX-512 IFMA, at a load average of 300 to 730 from other work.
Each network got roughly four to eight cores, so all times are upper bounds.

## Results

| | Test parameters, first run | Test parameters, second run | Real account ceremony |
|---|--:|--:|--:|
| Load average at the restart | 296 | 701 | 308 |
| Commit gap of the restart | 2.4 s | 6.0 s | 2.6 s |
| From the first SIGTERM until all 28 processes are ready | 3.5 s | 11.8 s | 3.8 s |
| A real `pay` that starts with the restart | | 11.4 s | |
| Longest gap of the new generator, through activation, migration and retirement | 0.9 s | 1.0 s | |
| A wallet's first sync, six at a time | 12 to 19 s | 11 to 21 s | 4 to 16 s |
| From the shop's stop until it is ready | 15 s | 26 s | 8 s |
| Entries of clients' certificates that all seven banks have | 27,096 | 27,077 | 162,317 |
| Violations | 0 | 0 | 0 |

In all, a customer cannot pay during the restart and during the wallet's first sync, which added up to at most 32 s here. A shop also loses the time of its own upgrade. No wallet command had to be repeated.

The account ceremony took 12 minutes and over 7 core-minutes for each bank. It shared its cores with the banks, so payments took up to 45 s meanwhile.

## What was not shown

- **The real sweep ceremony did not finish.** It had used 30 of about 230 core-minutes after eight minutes, and was stopped. That run therefore set the directory, migrated the wallets and retired the first circuit while the ceremony
  was open, and got its sweep circuit from `devnet up`. [genesis-circuits](genesis-circuits.md) has a complete ceremony on a new ledger.
- **The new generator cannot follow a real ceremony**, because it lacks the trapdoor. The check has two modes for that reason.
- **The old generator's own checker cannot read upgraded validators**, and reports every payment as lost. The check decodes its history instead, and asks each bank for each entry.
- The banks ran as plain processes. No unit was started under systemd, and no ledger of 0.1.0 or 0.2.0 was upgraded under load.

## Finds

| Find | Result |
|---|---|
| The operator's guide has banks compare a ceremony's circuit hash with the changelog, which had none | It has both, and a test keeps them current |
| The changelog lacked the command that proposes the directory, the backup of the gateway keys, and the new alert rules | Added |
| Release 0.3.0 refuses the exported `network.json`, for its field `directory` | The changelog says to keep the former file |
| The restart makes an open payout uncertain, so its maker can no longer complete it | The changelog says to complete open payouts first |
| That error told a checker to run `complete-payout`, which returned the same error without `--finding` | The message names the option |
| The guide copies a shard machine's secret into a directory that did not exist yet | The package creates it |
| A shop that is upgraded between the two ceremonies sells, but its refund stayed `pending`, with `unsupported_circuit` in its status, until the sweep circuit existed | Not changed. The changelog publishes the wallet after both ceremonies, and now says why |

## Installation

The Debian package was installed in a mount namespace, over copy-on-write layers of `/usr`, `/etc` and `/var`. `systemd-analyze verify` reported nothing for any unit. The commands of the four bank roles, the relay and the mailbox host started
as their users, and the backup script wrote a backup. The shard's command was accepted, and stopped at the missing directory. The README's "Try it" gave the stated balance, and `septet demo` passed as `nobody` in an empty directory in 16 s.
It also passed after `cargo install --locked --debug --git`.
