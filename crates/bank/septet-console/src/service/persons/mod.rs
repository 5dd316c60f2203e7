//! The search for a person's accounts: this bank's answer, and the requests for all banks' answers.

mod answers;
mod intake;
mod requests;

use std::sync::Arc;

use septet_config::BankDirectory;
use septet_crypto::{BankId, SigningKey};
use tokio::sync::SetOnce;

pub(crate) use self::intake::{normalize_entered_person, normalize_person};
use crate::{
    service::{
        Environment, audit::AuditLog, customers::Customers, ledger::Ledger, operations::Operations,
        order_store::OrderStore, peers::Peers,
    },
    storage::Storage,
};

pub(crate) struct Persons {
    bank: BankId,
    directory: Arc<BankDirectory>,
    storage: Arc<Storage>,
    console_key: Arc<SigningKey>,
    reconciliation: Arc<SetOnce<()>>,
    ledger: Arc<Ledger>,
    operations: Arc<Operations>,
    peers: Arc<Peers>,
    audit_log: Arc<AuditLog>,
    customers: Arc<Customers>,
    order_store: Arc<OrderStore>,
}

impl Persons {
    pub fn new(
        environment: &Environment,
        ledger: &Arc<Ledger>,
        operations: &Arc<Operations>,
        peers: &Arc<Peers>,
        audit_log: &Arc<AuditLog>,
        customers: &Arc<Customers>,
        order_store: &Arc<OrderStore>,
    ) -> Arc<Self> {
        Arc::new(Self {
            bank: environment.bank,
            directory: environment.directory.clone(),
            storage: environment.storage.clone(),
            console_key: environment.console_key.clone(),
            reconciliation: environment.reconciliation.clone(),
            ledger: ledger.clone(),
            operations: operations.clone(),
            peers: peers.clone(),
            audit_log: audit_log.clone(),
            customers: customers.clone(),
            order_store: order_store.clone(),
        })
    }
}
