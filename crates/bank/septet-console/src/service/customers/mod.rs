//! The bank's customers and their identity records.

mod identity_escrow;
mod registration;
mod search;

use std::sync::Arc;

use septet_crypto::BankId;
use septet_ledger::Genesis;

pub(crate) use self::search::find_account;
use crate::{
    service::{Environment, audit::AuditLog, ledger::Ledger, operations::Operations, receipts::Receipts},
    storage::Storage,
};

pub(crate) struct Customers {
    bank: BankId,
    genesis: Arc<Genesis>,
    storage: Arc<Storage>,
    ledger: Arc<Ledger>,
    operations: Arc<Operations>,
    audit_log: Arc<AuditLog>,
    receipts: Arc<Receipts>,
}

impl Customers {
    pub fn new(
        environment: &Environment,
        ledger: &Arc<Ledger>,
        operations: &Arc<Operations>,
        audit_log: &Arc<AuditLog>,
        receipts: &Arc<Receipts>,
    ) -> Arc<Self> {
        Arc::new(Self {
            bank: environment.bank,
            genesis: environment.genesis.clone(),
            storage: environment.storage.clone(),
            ledger: ledger.clone(),
            operations: operations.clone(),
            audit_log: audit_log.clone(),
            receipts: receipts.clone(),
        })
    }
}
