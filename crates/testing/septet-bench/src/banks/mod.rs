//! Creates the banks of a benchmark, and runs them on this machine with injected faults.

mod access_links;
mod fault_log;
mod fault_state;
mod impairment;
mod local;
mod network_emulator;
mod s3_archive;
mod services;
mod shared_segments;
pub mod successors;

pub use access_links::{AccessLinks, LinkLimits};
pub use fault_log::FaultLog;
pub use local::{LocalBanks, LocalOptions};
pub use services::{LocalServices, create_services};

use crate::{
    base_state::BaseState,
    simulator::{PARAMETERS_WITH_FIRST_CIRCUIT, TEST_PARAMETERS},
    workload::Workload,
};
use anyhow::Result;
use septet_config::BankLayout;
use septet_crypto::BankId;
use septet_devnet::{Devnet, DevnetOptions};
use septet_ledger::RuleVersion;
use septet_validator as validator;
use std::{net::SocketAddr, path::Path};

/// Long enough to compute the real proofs of a replay under one anchor.
const ANCHOR_LIFETIME_MS: u64 = 24 * 3_600_000;

/// Writes seven bank directories to `path`, which has the result of [`create_services`].
///
/// Equal arguments give the same ledger on every machine.
pub fn create_network(
    path: &Path,
    workload: &Workload,
    mut layouts: Vec<BankLayout>,
    base: &BaseState,
    service_base_port: u16,
    map_address: impl FnMut(BankId, BankId, SocketAddr) -> SocketAddr,
) -> Result<Devnet> {
    if let Some(policy) = &workload.archive {
        layouts.iter_mut().for_each(|layout| layout.config.archive.retention_seconds = policy.retention_seconds);
    }
    let is_current = workload.get_first_rule_version() >= RuleVersion::V4;
    let parameters = if is_current { &TEST_PARAMETERS } else { &PARAMETERS_WITH_FIRST_CIRCUIT };
    let options = DevnetOptions {
        seed: Some(workload.seed),
        has_wallet_tls: workload.wallets.is_some(),
        // A ledger of earlier rules gets its directory once it has activated version 4.
        service_base_port: is_current.then_some(service_base_port),
        map_address: Box::new(map_address),
        edit_genesis: Box::new(|genesis| {
            genesis.network_name = "Septet benchmark".into();
            genesis.format_version = workload.get_first_rule_version();
            genesis.anchor_lifetime_ms = ANCHOR_LIFETIME_MS;
            genesis.test_network.as_mut().expect("the options have parameters").base_state = Some(base.digest);
        }),
        ..DevnetOptions::new(layouts.clone(), parameters)
    };
    let devnet = Devnet::create(path, options)?;
    if let Some(base_directory) = &base.directory {
        for bank in &devnet.banks {
            septet_store::link_base(base_directory, &validator::get_store_directory(bank))?;
        }
    }
    devnet.create_missing_services(service_base_port)?;
    successors::prepare_replacements(&devnet, workload, &layouts)?;
    Ok(devnet)
}
