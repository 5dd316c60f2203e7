//! The actions that this bank signs alone, from their storing to their commit.

mod bulk;
mod submission;

use std::sync::{Arc, Weak};

use futures::{FutureExt as _, future::BoxFuture};
use septet_crypto::Digest;
use septet_ledger::{Deposit, Genesis};
use tokio::sync::Notify;

pub(crate) use self::submission::create_discard_error;
use crate::{
    Result,
    service::{Environment, ledger::Ledger, tasks::JobQueue},
    storage::Storage,
};

/// What the submission of an operation needs from the domains that depend on [`Operations`].
pub(crate) trait OperationHooks: Send + Sync {
    /// Records the bank's actions up to the end of its ledger, which a lost or a second database may have made.
    fn read_committed_actions(&self) -> BoxFuture<'_, Result<()>>;

    /// Fails unless the stored deposit or return may be submitted.
    fn review_deposit<'a>(&'a self, deposit: &'a Deposit, operation_id: Digest) -> BoxFuture<'a, Result<()>>;

    /// Discards a deposit that the ledger has refused, if another one has credited its reference.
    fn review_refused_deposit<'a>(&'a self, deposit: &'a Deposit, operation_id: Digest) -> BoxFuture<'a, Result<()>>;
}

pub(crate) struct Operations {
    genesis: Arc<Genesis>,
    storage: Arc<Storage>,
    ledger: Arc<Ledger>,
    /// Wakes the delivery of receipts.
    pub operation_committed: Notify,
    hooks: Weak<dyn OperationHooks>,
    jobs: JobQueue<Self, Digest>,
}

impl Operations {
    pub fn new(environment: &Environment, ledger: &Arc<Ledger>, hooks: Weak<dyn OperationHooks>) -> Arc<Self> {
        Arc::new(Self {
            genesis: environment.genesis.clone(),
            storage: environment.storage.clone(),
            ledger: ledger.clone(),
            operation_committed: Default::default(),
            hooks,
            jobs: JobQueue::new(&environment.tasks, "submit_operation", 256, |operations: &Arc<Self>, id| {
                operations.resubmit_operation(id).boxed()
            }),
        })
    }
}
