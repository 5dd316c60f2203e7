//! Reconciliation of the database with the ledger, after a restore, a failover or a restart of the ledger.

mod lost_blocks;
mod reconciliation;
mod restored_access;
mod revocations;
mod rule_version;

use std::sync::Arc;

use parking_lot::Mutex;
use septet_config::BankDirectory;
use septet_crypto::BankId;
use septet_ledger::{Genesis, OutdatedRulesError};

pub(crate) use self::{lost_blocks::is_operation_lost, restored_access::check_database_file};
use crate::{
    service::{
        Environment, audit::AuditLog, banks::Banks, customers::Customers, ledger::Ledger, orders::Orders,
        results::Results, transfers::Transfers,
    },
    storage::Storage,
};

pub(crate) struct Reconciler {
    bank: BankId,
    genesis: Arc<Genesis>,
    directory: Arc<BankDirectory>,
    storage: Arc<Storage>,
    banks: Arc<Banks>,
    ledger: Arc<Ledger>,
    audit_log: Arc<AuditLog>,
    customers: Arc<Customers>,
    transfers: Arc<Transfers>,
    results: Arc<Results>,
    orders: Arc<Orders>,
    outdated_rules: Mutex<Option<OutdatedRulesError>>,
    /// Held while the console reads its bank's actions from the ledger.
    own_actions_lock: tokio::sync::Mutex<()>,
}

impl Reconciler {
    pub fn new(
        environment: &Environment,
        banks: &Arc<Banks>,
        ledger: &Arc<Ledger>,
        audit_log: &Arc<AuditLog>,
        customers: &Arc<Customers>,
        transfers: &Arc<Transfers>,
        results: &Arc<Results>,
        orders: &Arc<Orders>,
    ) -> Arc<Self> {
        Arc::new(Self {
            bank: environment.bank,
            genesis: environment.genesis.clone(),
            directory: environment.directory.clone(),
            storage: environment.storage.clone(),
            banks: banks.clone(),
            ledger: ledger.clone(),
            audit_log: audit_log.clone(),
            customers: customers.clone(),
            transfers: transfers.clone(),
            results: results.clone(),
            orders: orders.clone(),
            outdated_rules: Default::default(),
            own_actions_lock: Default::default(),
        })
    }
}
