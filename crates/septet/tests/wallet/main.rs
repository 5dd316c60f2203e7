//! `septet wallet` against seven real banks.

mod account_states;
mod archive;
mod commands;
mod committees;
#[path = "../common/mod.rs"]
mod common;
mod copied_tags;
mod deliveries;
mod faults;
mod freezes;
mod gateway;
mod holds;
mod links;
mod lost_blocks;
mod network;
mod old_copies;
mod payment_latency;
mod privacy;
mod proxy;
mod relay;
mod request_wait;
mod results;
mod routes;
mod scale;
mod sessions;
mod shop;
mod slow_connection;
mod statements;
mod terminal;
mod timing;
mod traffic;
mod unfreezes;
mod user;
