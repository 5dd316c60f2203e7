//! Runs wallets against a model of the ledger. `SEPTET_SEEDS=START..END` selects the seeds of the random runs.

mod ledger;
mod random;
mod scenarios;
mod world;
