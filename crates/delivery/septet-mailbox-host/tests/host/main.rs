//! Two hosts, a relay and the client, on mock banks.

mod bank;
mod costs;
mod delivery;
mod ledger;
mod network;
mod wallet;
