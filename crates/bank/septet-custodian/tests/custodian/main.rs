//! Seven real custodians and real collectors on loopback sockets. One store stands in for the validators and workers.

mod account_model;
mod authorization;
mod collection;
mod evidence;
mod keys;
mod mock_ledger;
mod month_keys;
mod network;
mod statements;
mod unabsorbed_money;
