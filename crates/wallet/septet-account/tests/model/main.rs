//! Runs wallets against a model of the ledger. `SEPTET_SEEDS=START..END` selects the seeds of the random runs.

mod absorption;
mod costs;
mod delays;
mod executor;
mod ids;
mod ledger;
mod lifetime;
mod random;
mod receiving;
mod restores;
mod scenarios;
mod setup;
mod timing;
mod world;
