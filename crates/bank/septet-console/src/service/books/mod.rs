//! The banks' books, which the console derives from the ledger alone, and the reports that it serves from them.

mod events;
mod follower;
mod journal;
mod payout_file;
mod reports;

use std::sync::Arc;

use septet_config::BankDirectory;
use septet_crypto::BankId;
use septet_ledger::Genesis;

pub(crate) use self::journal::discard_book_entries;
use crate::{
    service::{
        Environment, audit::AuditLog, banks::Banks, ledger::Ledger, operations::Operations, transfers::Transfers,
    },
    storage::Storage,
};

pub(crate) struct Books {
    bank: BankId,
    genesis: Arc<Genesis>,
    directory: Arc<BankDirectory>,
    storage: Arc<Storage>,
    banks: Arc<Banks>,
    ledger: Arc<Ledger>,
    operations: Arc<Operations>,
    audit_log: Arc<AuditLog>,
    transfers: Arc<Transfers>,
    /// The first entry that is not examined, which can be after the stored one. It is locked while a page is added.
    next_sequence: tokio::sync::Mutex<u64>,
}

impl Books {
    pub fn new(
        environment: &Environment,
        banks: &Arc<Banks>,
        ledger: &Arc<Ledger>,
        operations: &Arc<Operations>,
        audit_log: &Arc<AuditLog>,
        transfers: &Arc<Transfers>,
    ) -> Arc<Self> {
        Arc::new(Self {
            bank: environment.bank,
            genesis: environment.genesis.clone(),
            directory: environment.directory.clone(),
            storage: environment.storage.clone(),
            banks: banks.clone(),
            ledger: ledger.clone(),
            operations: operations.clone(),
            audit_log: audit_log.clone(),
            transfers: transfers.clone(),
            next_sequence: Default::default(),
        })
    }
}
