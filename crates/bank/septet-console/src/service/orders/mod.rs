//! Decisions on orders, their exchange with the other consoles, and submission to the ledger.

mod commit;
mod decisions;
mod download;
mod feed;
mod feed_service;
mod jobs;
mod lifts;
mod lost_orders;
mod proposal;
mod queued_orders;
mod revocation;
mod submission;
mod void_approvals;

use std::{collections::HashMap, sync::Arc};

use futures::FutureExt as _;
use parking_lot::Mutex;
use septet_config::BankDirectory;
use septet_crypto::{BANK_COUNT, BankId, OrderId, SigningKey};
use septet_ledger::Genesis;
use tokio::sync::{Notify, watch};

use self::{commit::Synchronization, lifts::FeedReading};
pub(crate) use self::{
    decisions::clear_open_reviews,
    proposal::{
        MAX_AMBIGUITY_BYTES, MAX_APPROVAL_PERIOD_DAYS, MAX_DESCRIBED_AMBIGUITIES, build_action,
        check_approval_deadline, hash_document, normalize_proposal, select_accounts,
    },
};
use crate::{
    service::{
        Environment,
        audit::AuditLog,
        banks::Banks,
        holds::Holds,
        ledger::Ledger,
        order_store::OrderStore,
        peers::Peers,
        results::Results,
        tasks::{JobQueue, TaskSpawner},
    },
    storage::Storage,
};

pub(crate) struct Orders {
    bank: BankId,
    genesis: Arc<Genesis>,
    directory: Arc<BankDirectory>,
    storage: Arc<Storage>,
    console_key: Arc<SigningKey>,
    tasks: TaskSpawner,
    banks: Arc<Banks>,
    ledger: Arc<Ledger>,
    peers: Arc<Peers>,
    audit_log: Arc<AuditLog>,
    order_store: Arc<OrderStore>,
    holds: Arc<Holds>,
    results: Arc<Results>,
    synchronization: watch::Sender<Option<Synchronization>>,
    /// The approved orders that wait for a temporary cause, each with that cause.
    deferrals: Mutex<HashMap<OrderId, String>>,
    feed_reading: tokio::sync::Mutex<Option<FeedReading>>,
    /// For each bank, wakes the consoles that wait for its statements.
    feeds_extended: [Notify; BANK_COUNT],
    /// One queue per bank, so that a bank that stalls its downloads delays no other bank's orders.
    download_jobs: [JobQueue<Self, (OrderId, BankId)>; BANK_COUNT],
    submission_jobs: JobQueue<Self, OrderId>,
    /// Releases have their own queue, so that their wait for the feeds delays no other order.
    release_jobs: JobQueue<Self, OrderId>,
    revocation_jobs: JobQueue<Self, OrderId>,
}

impl Orders {
    pub fn new(
        environment: &Environment,
        banks: &Arc<Banks>,
        ledger: &Arc<Ledger>,
        peers: &Arc<Peers>,
        audit_log: &Arc<AuditLog>,
        order_store: &Arc<OrderStore>,
        holds: &Arc<Holds>,
        results: &Arc<Results>,
    ) -> Arc<Self> {
        Arc::new(Self {
            bank: environment.bank,
            genesis: environment.genesis.clone(),
            directory: environment.directory.clone(),
            storage: environment.storage.clone(),
            console_key: environment.console_key.clone(),
            tasks: environment.tasks.clone(),
            banks: banks.clone(),
            ledger: ledger.clone(),
            peers: peers.clone(),
            audit_log: audit_log.clone(),
            order_store: order_store.clone(),
            holds: holds.clone(),
            results: results.clone(),
            synchronization: Default::default(),
            deferrals: Default::default(),
            feed_reading: Default::default(),
            feeds_extended: Default::default(),
            download_jobs: std::array::from_fn(|_| {
                JobQueue::new(&environment.tasks, "download_order", 4, |orders: &Arc<Self>, (id, bank)| {
                    orders.download_order(id, bank).boxed()
                })
            }),
            submission_jobs: JobQueue::new(&environment.tasks, "submit_order", 256, |orders: &Arc<Self>, id| {
                orders.dispatch_submission(id).boxed()
            }),
            release_jobs: JobQueue::new(&environment.tasks, "submit_order", 256, |orders: &Arc<Self>, id| {
                orders.submit_order(id).boxed()
            }),
            revocation_jobs: JobQueue::new(&environment.tasks, "revoke_order", 64, |orders: &Arc<Self>, id| {
                orders.revoke_order(id).boxed()
            }),
        })
    }
}
