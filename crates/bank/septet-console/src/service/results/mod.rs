//! The results of orders: encrypted on disk, and decrypted only in a bounded cache.

mod collection;
mod files;
mod persons;
mod result_set;
mod selection;
mod statements;

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::FutureExt as _;
use parking_lot::Mutex;
use septet_config::BankDirectory;
use septet_crypto::{BankId, OrderId};
use septet_ledger::{Genesis, OrderKind};
use tokio::task::block_in_place;

use self::selection::SelectionStore;
pub(crate) use self::{
    result_set::{Flow, ResultSet},
    selection::AccountSelection,
};
use crate::{
    Result,
    error::require,
    model::{CollectionProgress, OrderRecord, OrderStatus, PageQuery},
    service::{
        Environment, Officer, Permission,
        audit::AuditLog,
        banks::Banks,
        holds::Holds,
        ledger::Ledger,
        operations::Operations,
        order_store::{OrderStore, load_order},
        persons::Persons,
        tasks::{JobQueue, TaskSpawner},
    },
    storage::Storage,
};

/// The cache drops its oldest results beyond this many rows, or beyond [`MAX_CACHED_RESULTS`].
const MAX_CACHED_ROWS: usize = 2_000_000;
const MAX_CACHED_RESULTS: usize = 64;
const ROWS_EXTENSION: &str = "rows";
const SHARES_EXTENSION: &str = "shares";

pub(crate) struct Results {
    bank: BankId,
    genesis: Arc<Genesis>,
    directory: Arc<BankDirectory>,
    storage: Arc<Storage>,
    tasks: TaskSpawner,
    banks: Arc<Banks>,
    ledger: Arc<Ledger>,
    operations: Arc<Operations>,
    audit_log: Arc<AuditLog>,
    order_store: Arc<OrderStore>,
    holds: Arc<Holds>,
    persons: Arc<Persons>,
    /// Held while late answers are added to a stored search for a person.
    answers_lock: Mutex<()>,
    cache: Mutex<VecDeque<(OrderId, Arc<ResultSet>)>>,
    running_collections: Mutex<HashMap<OrderId, CollectionProgress>>,
    selections: SelectionStore,
    collection_jobs: JobQueue<Self, OrderId>,
}

impl Results {
    pub fn new(
        environment: &Environment,
        banks: &Arc<Banks>,
        ledger: &Arc<Ledger>,
        operations: &Arc<Operations>,
        audit_log: &Arc<AuditLog>,
        order_store: &Arc<OrderStore>,
        holds: &Arc<Holds>,
        persons: &Arc<Persons>,
    ) -> Arc<Self> {
        Arc::new(Self {
            bank: environment.bank,
            genesis: environment.genesis.clone(),
            directory: environment.directory.clone(),
            storage: environment.storage.clone(),
            tasks: environment.tasks.clone(),
            banks: banks.clone(),
            ledger: ledger.clone(),
            operations: operations.clone(),
            audit_log: audit_log.clone(),
            order_store: order_store.clone(),
            holds: holds.clone(),
            persons: persons.clone(),
            answers_lock: Default::default(),
            cache: Default::default(),
            running_collections: Default::default(),
            selections: Default::default(),
            collection_jobs: JobQueue::new(&environment.tasks, "collect_result", 64, |results: &Arc<Self>, id| {
                results.collect_result(id).boxed()
            }),
        })
    }

    pub fn get_progress(&self, order_id: OrderId) -> Option<CollectionProgress> {
        self.running_collections.lock().get(&order_id).cloned()
    }

    fn get_cached(&self, order_id: OrderId) -> Option<Arc<ResultSet>> {
        self.cache.lock().iter().find(|(cached_id, _)| *cached_id == order_id).map(|(_, result)| result.clone())
    }

    fn insert_cached(&self, order_id: OrderId, result: ResultSet) -> Arc<ResultSet> {
        let (result, mut cache) = (Arc::new(result), self.cache.lock());
        cache.push_front((order_id, result.clone()));
        while cache.len() > MAX_CACHED_RESULTS
            || cache.iter().map(|(_, result)| result.rows.len()).sum::<usize>() > MAX_CACHED_ROWS
        {
            cache.pop_back();
        }
        result
    }

    pub fn get_selections(&self) -> &SelectionStore {
        &self.selections
    }

    /// Removes what the console has collected for an order. Call it before any request is served.
    pub fn remove_result_files(&self, order_id: OrderId) -> Result<()> {
        let paths =
            [ROWS_EXTENSION, SHARES_EXTENSION].map(|extension| self.storage.get_result_path(order_id, extension));
        Ok(paths.iter().filter(|path| path.exists()).try_for_each(std::fs::remove_file)?)
    }

    /// Returns the result of an order, and logs that `officer` views the page `query` of it.
    pub fn view_result(
        self: &Arc<Self>,
        officer: &Officer,
        order_id: OrderId,
        action: &str,
        query: &PageQuery,
    ) -> Result<Arc<ResultSet>> {
        let result = self.load_result(&self.check_result_access(officer, order_id)?)?;
        self.audit_log.log_page_view(officer, action, order_id, query)?;
        Ok(result)
    }

    fn check_result_access(&self, officer: &Officer, order_id: OrderId) -> Result<OrderRecord> {
        officer.check_permission(Permission::ViewResults)?;
        let order = self.storage.records.read(|connection| load_order(connection, order_id))?;
        require!(order.recipients.is_some(), NotFound, "an order of kind {} has no result", order.kind);
        require!(order.has_recipient(self.bank), Forbidden, "this bank is not a recipient of the order's result");
        require!(self.banks.is_recipient(&order), Forbidden, "the order's recipient is a former operator of this bank");
        require!(
            order.sequence.is_some(),
            Conflict,
            "the order has no result, because its status is {} and it has {} of 5 approvals",
            order.status,
            order.approval_count
        );
        Ok(order)
    }

    fn load_result(self: &Arc<Self>, order: &OrderRecord) -> Result<Arc<ResultSet>> {
        if let Some(result) = self.get_cached(order.order_id) {
            return Ok(result);
        }
        require!(order.kind != OrderKind::Statement, NotFound, "the result of a statement order is its statement");
        require!(order.kind != OrderKind::FindPerson, NotFound, "the result of a search for a person is its accounts");
        check_collected(order)?;
        let rows = self.read_result_file(order.order_id, ROWS_EXTENSION)?;
        Ok(self.insert_cached(order.order_id, ResultSet::new(rows)))
    }

    fn write_result_file(&self, order_id: OrderId, extension: &str, value: &impl BorshSerialize) -> Result<()> {
        Ok(block_in_place(|| {
            let sealed_value = self.storage.key.seal_value(&format_result_context(order_id), value)?;
            septet_config::files::write_private_file(&self.storage.get_result_path(order_id, extension), &sealed_value)
        })?)
    }

    /// Reads the output of [`Self::write_result_file`]. If it is damaged, the result is collected again.
    fn read_result_file<T: BorshDeserialize>(self: &Arc<Self>, order_id: OrderId, extension: &str) -> Result<T> {
        self.open_result_file(order_id, extension).or_else(|error| self.collect_damaged_result(order_id, &error))
    }

    fn open_result_file<T: BorshDeserialize>(&self, order_id: OrderId, extension: &str) -> anyhow::Result<T> {
        block_in_place(|| {
            let sealed_value = septet_config::files::read_file(&self.storage.get_result_path(order_id, extension))?;
            self.storage.key.open_value(&format_result_context(order_id), &sealed_value)
        })
    }
}

fn check_collected(order: &OrderRecord) -> Result<()> {
    require!(
        order.status == OrderStatus::Committed,
        Unavailable,
        "the banks' {} are still being collected",
        if order.kind == OrderKind::FindPerson { "answers" } else { "decryption shares" }
    );
    Ok(())
}

fn format_result_context(order_id: OrderId) -> String {
    format!("the result of order {order_id}")
}
