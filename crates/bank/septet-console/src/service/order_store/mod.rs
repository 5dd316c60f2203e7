//! The stored orders, with their documents and the index of their targets.

mod overlap;
mod records;

use std::sync::Arc;

use futures::FutureExt as _;
use septet_crypto::{BankId, OrderId};
use septet_ledger::Genesis;

pub(crate) use self::records::{
    OrderContent, compute_intake_hash, compute_legacy_intake_hash, end_redundant_lifts, find_order, load_order,
    read_order,
};
use crate::{
    service::{Environment, tasks::JobQueue},
    storage::Storage,
};

pub(crate) struct OrderStore {
    bank: BankId,
    genesis: Arc<Genesis>,
    storage: Arc<Storage>,
    indexing_jobs: JobQueue<Self, OrderId>,
}

impl OrderStore {
    pub fn new(environment: &Environment) -> Arc<Self> {
        Arc::new(Self {
            bank: environment.bank,
            genesis: environment.genesis.clone(),
            storage: environment.storage.clone(),
            indexing_jobs: JobQueue::new(&environment.tasks, "index_targets", 2, |store: &Arc<Self>, id| {
                async move { store.index_targets(id) }.boxed()
            }),
        })
    }
}
