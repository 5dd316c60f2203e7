//! The lists, searches and reviews of orders that officers read.

mod listing;
mod monitoring;
mod review;
mod search;

use std::sync::Arc;

use crate::{
    service::{
        Environment, audit::AuditLog, banks::Banks, holds::Holds, ledger::Ledger, order_store::OrderStore,
        orders::Orders, results::Results,
    },
    storage::Storage,
};

pub(crate) struct OrderQueue {
    storage: Arc<Storage>,
    banks: Arc<Banks>,
    ledger: Arc<Ledger>,
    audit_log: Arc<AuditLog>,
    order_store: Arc<OrderStore>,
    holds: Arc<Holds>,
    results: Arc<Results>,
    orders: Arc<Orders>,
}

impl OrderQueue {
    pub fn new(
        environment: &Environment,
        banks: &Arc<Banks>,
        ledger: &Arc<Ledger>,
        audit_log: &Arc<AuditLog>,
        order_store: &Arc<OrderStore>,
        holds: &Arc<Holds>,
        results: &Arc<Results>,
        orders: &Arc<Orders>,
    ) -> Arc<Self> {
        Arc::new(Self {
            storage: environment.storage.clone(),
            banks: banks.clone(),
            ledger: ledger.clone(),
            audit_log: audit_log.clone(),
            order_store: order_store.clone(),
            holds: holds.clone(),
            results: results.clone(),
            orders: orders.clone(),
        })
    }
}
