//! The entry of orders by this bank's makers.

mod ambiguities;
mod drafts;
mod repetitions;
mod saved_inputs;
mod targets;

use std::sync::Arc;

use septet_crypto::{BankId, SigningKey};
pub use septet_evidence::parse_account;
use septet_ledger::Genesis;

pub(crate) use self::drafts::{ListConfirmations, PreparedOrder};
use crate::{
    service::{Environment, audit::AuditLog, holds::Holds, ledger::Ledger, order_store::OrderStore, orders::Orders},
    storage::Storage,
};

pub(crate) struct Intake {
    bank: BankId,
    genesis: Arc<Genesis>,
    storage: Arc<Storage>,
    console_key: Arc<SigningKey>,
    ledger: Arc<Ledger>,
    audit_log: Arc<AuditLog>,
    order_store: Arc<OrderStore>,
    holds: Arc<Holds>,
    orders: Arc<Orders>,
}

impl Intake {
    pub fn new(
        environment: &Environment,
        ledger: &Arc<Ledger>,
        audit_log: &Arc<AuditLog>,
        order_store: &Arc<OrderStore>,
        holds: &Arc<Holds>,
        orders: &Arc<Orders>,
    ) -> Arc<Self> {
        Arc::new(Self {
            bank: environment.bank,
            genesis: environment.genesis.clone(),
            storage: environment.storage.clone(),
            console_key: environment.console_key.clone(),
            ledger: ledger.clone(),
            audit_log: audit_log.clone(),
            order_store: order_store.clone(),
            holds: holds.clone(),
            orders: orders.clone(),
        })
    }
}
