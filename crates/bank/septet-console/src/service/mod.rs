//! The console's logic, with one module and one type for each domain.
//!
//! A domain depends only on those that [`Console::open`] creates before it. Every method that takes an [`Officer`]
//! checks the officer's permission itself.

#![allow(clippy::too_many_arguments, reason = "a constructor names each domain that its own depends on")]

pub(crate) mod audit;
pub(crate) mod banks;
pub(crate) mod books;
pub(crate) mod customers;
mod environment;
mod exported_file;
pub(crate) mod health;
pub(crate) mod holds;
pub(crate) mod intake;
pub(crate) mod ledger;
pub(crate) mod officers;
pub(crate) mod operations;
pub(crate) mod order_store;
pub(crate) mod orders;
pub(crate) mod peer_service;
pub(crate) mod peers;
pub(crate) mod persons;
pub(crate) mod queue;
pub(crate) mod receipts;
pub(crate) mod recovery;
pub(crate) mod results;
pub(crate) mod tasks;
mod text;
pub(crate) mod transfers;

use std::sync::Arc;

use futures::{FutureExt as _, future::BoxFuture};
use septet_config::BankDirectory;
use septet_crypto::{BankId, Digest};
pub use septet_evidence::is_control_character;
use septet_ledger::{Deposit, Genesis};
use septet_link::TokioContext;
use tokio::sync::SetOnce;

use self::{
    audit::AuditLog,
    banks::Banks,
    books::Books,
    customers::Customers,
    environment::Environment,
    health::Health,
    holds::Holds,
    intake::Intake,
    ledger::{Ledger, to_ledger_error},
    officers::Officers,
    operations::{OperationHooks, Operations},
    order_store::OrderStore,
    orders::Orders,
    peer_service::PeerService,
    peers::Peers,
    persons::Persons,
    queue::OrderQueue,
    receipts::Receipts,
    recovery::Reconciler,
    results::Results,
    tasks::TaskSpawner,
    text::normalize_text,
    transfers::Transfers,
};
pub(crate) use self::{
    exported_file::ExportedFile,
    officers::{Officer, Permission},
};
use crate::Result;

/// The domains of one bank's console.
pub(crate) struct Console {
    pub bank: BankId,
    pub genesis: Arc<Genesis>,
    pub directory: Arc<BankDirectory>,
    /// Set once the database agrees with the ledger.
    pub reconciliation: Arc<SetOnce<()>>,
    tasks: TaskSpawner,
    pub banks: Arc<Banks>,
    pub ledger: Arc<Ledger>,
    pub operations: Arc<Operations>,
    pub audit_log: Arc<AuditLog>,
    pub officers: Arc<Officers>,
    pub receipts: Arc<Receipts>,
    pub customers: Arc<Customers>,
    pub transfers: Arc<Transfers>,
    pub books: Arc<Books>,
    pub order_store: Arc<OrderStore>,
    pub holds: Arc<Holds>,
    pub results: Arc<Results>,
    pub orders: Arc<Orders>,
    pub intake: Arc<Intake>,
    pub queue: Arc<OrderQueue>,
    pub reconciler: Arc<Reconciler>,
    pub health: Arc<Health>,
    pub peer_service: Arc<PeerService>,
}

impl Console {
    /// Opens the storage and starts connecting to the other processes.
    pub fn open(context: TokioContext, directory: &BankDirectory) -> anyhow::Result<Arc<Self>> {
        let environment = Environment::open(context, directory)?;
        Ok(Arc::<Self>::new_cyclic(|console| {
            let banks = Banks::new(&environment);
            let ledger = Ledger::new(&environment);
            let peers = Peers::new(&environment);
            let operations = Operations::new(&environment, &ledger, console.clone());
            let audit_log = AuditLog::new(&environment, &ledger, &operations);
            let officers = Officers::new(&environment, &ledger, &audit_log);
            let receipts = Receipts::new(&environment, &ledger, &operations, &audit_log);
            let customers = Customers::new(&environment, &ledger, &operations, &audit_log, &receipts);
            let transfers =
                Transfers::new(&environment, &banks, &ledger, &operations, &audit_log, &receipts, &customers);
            let books = Books::new(&environment, &banks, &ledger, &operations, &audit_log, &transfers);
            let order_store = OrderStore::new(&environment);
            let holds = Holds::new(&environment, &ledger, &operations, &audit_log, &order_store);
            let persons =
                Persons::new(&environment, &ledger, &operations, &peers, &audit_log, &customers, &order_store);
            let results =
                Results::new(&environment, &banks, &ledger, &operations, &audit_log, &order_store, &holds, &persons);
            let orders = Orders::new(&environment, &banks, &ledger, &peers, &audit_log, &order_store, &holds, &results);
            let intake = Intake::new(&environment, &ledger, &audit_log, &order_store, &holds, &orders);
            let queue =
                OrderQueue::new(&environment, &banks, &ledger, &audit_log, &order_store, &holds, &results, &orders);
            let reconciler =
                Reconciler::new(&environment, &banks, &ledger, &audit_log, &customers, &transfers, &results, &orders);
            let health = Health::new(&environment, &banks, &ledger, &peers);
            let peer_service = PeerService::new(&environment, &ledger, &peers, &order_store, &persons, &orders);
            let Environment { bank, genesis, directory, reconciliation, tasks, .. } = environment;
            Self {
                bank,
                genesis,
                directory,
                reconciliation,
                tasks,
                banks,
                ledger,
                operations,
                audit_log,
                officers,
                receipts,
                customers,
                transfers,
                books,
                order_store,
                holds,
                results,
                orders,
                intake,
                queue,
                reconciler,
                health,
                peer_service,
            }
        }))
    }

    /// Starts each domain's loops, and resumes the jobs that a restart interrupted.
    pub fn start_background_tasks(&self) -> Result<()> {
        tasks::register_metrics();
        let ledger = Arc::downgrade(&self.ledger);
        septet_config::set_readiness_check("approval_key", move || {
            Some(ledger.upgrade()?.read_approval_key().err()?.message)
        });
        self.tasks.spawn_task(self.health.clone().sample_checkpoints());
        self.tasks.spawn_task(self.queue.clone().export_order_metrics());
        self.tasks.spawn_task(self.audit_log.clone().run_anchor_loop());
        self.tasks.spawn_task(self.officers.clone().follow_token_times());
        self.tasks.spawn_task(self.receipts.clone().run_receipt_loop());
        self.tasks.spawn_task(self.books.clone().follow_ledger());
        self.order_store.resume_indexing()?;
        self.results.resume_collections()?;
        self.operations.resume_submissions()?;
        self.orders.start_tasks()
    }
}

impl OperationHooks for Console {
    fn read_committed_actions(&self) -> BoxFuture<'_, Result<()>> {
        self.reconciler.read_own_actions(false).boxed()
    }

    fn review_deposit<'a>(&'a self, deposit: &'a Deposit, operation_id: Digest) -> BoxFuture<'a, Result<()>> {
        match transfers::get_returned_reference(deposit) {
            Some(reference) => self.transfers.confirm_stored_return(reference, operation_id).boxed(),
            None => self.transfers.review_stored_deposit(deposit, operation_id, false).boxed(),
        }
    }

    fn review_refused_deposit<'a>(&'a self, deposit: &'a Deposit, operation_id: Digest) -> BoxFuture<'a, Result<()>> {
        self.transfers.review_stored_deposit(deposit, operation_id, true).boxed()
    }
}
