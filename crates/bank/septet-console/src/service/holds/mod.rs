//! Holds, their lifts and seizures: their rows, what they have caught, and the checks before an approval.

mod approval;
mod balances;
mod batch_versions;
mod history;
mod instructions;
mod intake;
mod rows;

use std::{collections::VecDeque, sync::Arc};

use futures::FutureExt as _;
use parking_lot::Mutex;
use septet_config::BankDirectory;
use septet_crypto::OrderId;
use septet_ledger::Genesis;
use tokio::sync::Notify;

use self::rows::StoredRows;
pub(crate) use self::{
    approval::needs_check,
    balances::{discard_balances, insert_inquiry},
    instructions::{RowConflicts, check_single_approval, shares_instruction},
    intake::{ProposedList, RowRepetition},
};
use crate::{
    ConsoleError, ErrorCode,
    service::{
        Environment,
        audit::AuditLog,
        ledger::Ledger,
        operations::Operations,
        order_store::OrderStore,
        tasks::{JobQueue, TaskSpawner},
    },
    storage::Storage,
};

pub(crate) struct Holds {
    genesis: Arc<Genesis>,
    directory: Arc<BankDirectory>,
    storage: Arc<Storage>,
    tasks: TaskSpawner,
    ledger: Arc<Ledger>,
    operations: Arc<Operations>,
    audit_log: Arc<AuditLog>,
    order_store: Arc<OrderStore>,
    /// The rows of the orders that were read last, newest first.
    cached_rows: Mutex<VecDeque<(OrderId, Arc<StoredRows>)>>,
    balances_stored: Notify,
    /// One job for each balance order. A request starts it again after a restart.
    balance_jobs: JobQueue<Self, OrderId>,
    seizure_jobs: JobQueue<Self, OrderId>,
}

impl Holds {
    pub fn new(
        environment: &Environment,
        ledger: &Arc<Ledger>,
        operations: &Arc<Operations>,
        audit_log: &Arc<AuditLog>,
        order_store: &Arc<OrderStore>,
    ) -> Arc<Self> {
        Arc::new(Self {
            genesis: environment.genesis.clone(),
            directory: environment.directory.clone(),
            storage: environment.storage.clone(),
            tasks: environment.tasks.clone(),
            ledger: ledger.clone(),
            operations: operations.clone(),
            audit_log: audit_log.clone(),
            order_store: order_store.clone(),
            cached_rows: Mutex::default(),
            balances_stored: Notify::new(),
            balance_jobs: JobQueue::new(&environment.tasks, "collect_balances", 4, |holds: &Arc<Self>, id| {
                holds.collect_balances(id).boxed()
            }),
            seizure_jobs: JobQueue::new(&environment.tasks, "check_seizure", 4, |holds: &Arc<Self>, id| {
                holds.attempt_seizure_check(id).boxed()
            }),
        })
    }
}

fn to_input_error(error: anyhow::Error) -> ConsoleError {
    ErrorCode::InvalidInput.with_message(format_args!("{error:#}"))
}
