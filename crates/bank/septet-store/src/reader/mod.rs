//! Concurrent access to the certified ledger.

mod actions;
mod bank;
mod books;
mod fetched;
mod history;
mod holds;
mod index_repair;
mod snapshots;
mod tracing;
mod view;
mod wallet;

pub use index_repair::{IndexCheck, KeyRepair};

use crate::{
    archive::run_with_access,
    error::{ImportError, Result, StoreError},
    tables::Tables,
};
use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use septet_crypto::Digest;
use septet_ledger::{
    CertifiedCheckpoint, ChainLink, Checkpoint, CommitteeChain, Height, Operation,
    execution::{LedgerState, PaymentProbe},
    view::{GetBlocks, GetCommitteeChanges, Query, QueryError, QueryResult, TypedQuery},
};
use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};
use view::{CertifiedView, ReadError};

/// The farthest that execution can be ahead of a certificate from which queries are then answered.
const MAX_RECENT_STATES: usize = 1_024;

/// The states after the newest blocks, oldest first.
struct RecentStates(VecDeque<LedgerState>);

impl RecentStates {
    fn push(&mut self, state: LedgerState) {
        if self.0.len() == MAX_RECENT_STATES {
            self.0.pop_front();
        }
        self.0.push_back(state);
    }

    /// Discards the states below `height`, and returns the one at `height`.
    fn advance_to(&mut self, height: Height) -> Option<LedgerState> {
        self.0.drain(..self.0.partition_point(|state| state.checkpoint.height < height));
        self.0.front().filter(|state| state.checkpoint.height == height).cloned()
    }
}

/// A handle on a [`Store`](crate::Store) that any thread can use while blocks are executed.
#[derive(Clone)]
pub struct Reader(Arc<SharedState>);

struct SharedState {
    /// An install replaces them, before it adds its state to `executed`.
    tables: RwLock<Arc<Tables>>,
    /// Always ends with the last committed block.
    executed: Mutex<RecentStates>,
    certified: RwLock<Option<Arc<CertifiedView>>>,
    synced_height: Mutex<Height>,
    /// Each query shares it. A rollback holds it exclusively while the arrays end below the certificate.
    query_lock: RwLock<()>,
}

impl Reader {
    pub(crate) fn new(tables: Arc<Tables>) -> Self {
        let state = tables.get_snapshot().executor.state;
        let synced_height = Mutex::new(state.checkpoint.height);
        let executed = Mutex::new(RecentStates([state].into()));
        Self(Arc::new(SharedState {
            tables: RwLock::new(tables),
            executed,
            certified: RwLock::default(),
            synced_height,
            query_lock: RwLock::default(),
        }))
    }

    pub(crate) fn get_tables(&self) -> Arc<Tables> {
        self.0.tables.read().clone()
    }

    /// Continues from the snapshot of `tables`. Queries read the old ones until a later checkpoint is certified.
    pub(crate) fn replace_tables(&self, tables: Arc<Tables>) {
        let state = tables.get_snapshot().executor.state;
        *self.0.tables.write() = tables;
        *self.0.executed.lock() = RecentStates([state].into());
    }

    /// Records that the blocks above `height` are removed, so that their successors count as unsynced.
    pub(crate) fn lower_synced_height(&self, height: Height) {
        let mut synced_height = self.0.synced_height.lock();
        *synced_height = height.min(*synced_height);
    }

    /// Waits for the running queries. Later ones fail with [`QueryError::NotCertified`] until the result is dropped.
    pub(crate) fn suspend_queries(&self) -> RwLockWriteGuard<'_, ()> {
        self.0.query_lock.write()
    }

    fn start_query(&self) -> Result<RwLockReadGuard<'_, ()>, QueryError> {
        self.0.query_lock.try_read().ok_or(QueryError::NotCertified)
    }

    /// Answers `query` as of the newest certified checkpoint. It blocks on disk reads, but never on the archive.
    ///
    /// After [`QueryError::StorageFailure`], the store's next write returns the cause.
    pub fn answer(&self, query: Query) -> Result<QueryResult, QueryError> {
        let _guard = self.start_query()?;
        self.get_tables().check_failure().map_err(|_| QueryError::StorageFailure)?;
        let result = match query {
            // The saved certificate can be older than every state in memory, and other banks may depend on it.
            Query::GetBlocks(query) => history::read_block_chunk(&self.get_tables(), query).map(GetBlocks::wrap_output),
            Query::GetCommitteeChanges(query) => {
                Ok(GetCommitteeChanges::wrap_output(query.select_changes(&self.get_committees())))
            }
            query => self.get_view()?.answer_query(query),
        };
        result.map_err(|error| self.convert_error(error))
    }

    fn get_view(&self) -> Result<Arc<CertifiedView>, QueryError> {
        self.0.certified.read().clone().ok_or(QueryError::NotCertified)
    }

    fn convert_error(&self, error: ReadError) -> QueryError {
        match error {
            ReadError::Query(error) => error,
            // Damage is marked, and a background task repairs it.
            ReadError::Store(
                StoreError::HistoryUnavailable { .. }
                | StoreError::DamagedHistory { .. }
                | StoreError::DamagedIndex { .. }
                | StoreError::ShardUnavailable { .. },
            ) => QueryError::HistoryUnavailable,
            ReadError::Store(error) => {
                self.get_tables().record_failure(&error);
                QueryError::StorageFailure
            }
        }
    }

    /// Returns whether [`Self::answer_from_archive`] can answer more than [`Self::answer`]. It does not block.
    pub fn has_archived_history(&self) -> bool {
        self.get_tables().archive.has_segments()
    }

    /// Like [`Self::answer`], but it also reads archived history, and so blocks on the archive's storage.
    pub fn answer_from_archive(&self, query: Query) -> Result<QueryResult, QueryError> {
        run_with_access(|| self.answer(query))
    }

    /// The typed form of [`Self::answer`].
    pub fn run_query<Q: TypedQuery>(&self, query: Q) -> Result<Q::Output, QueryError> {
        Q::extract_output(self.answer(query.into())?)
    }

    /// Returns whether keys are on shard machines. It does not block.
    pub fn has_shards(&self) -> bool {
        self.get_tables().keys.shards.get_map().is_sharded()
    }

    /// Asks the shard machines for the keys of the payments in `operations`, so that their execution need not.
    ///
    /// Blocks execute one after another, so without this a round trip for each would limit their rate.
    pub fn prefetch_keys(&self, operations: &[Operation]) {
        let keys = operations
            .iter()
            .filter_map(Operation::to_proven_body)
            .flat_map(|body| PaymentProbe::new(body, Digest::default()).keys);
        // Execution repeats a lookup that fails, and handles its error.
        _ = self.get_tables().keys.shards.prefetch_values(&Vec::from_iter(keys.map(|key| key.0)));
    }

    /// Returns the height of the last committed block.
    pub fn get_executed_height(&self) -> Height {
        self.0.executed.lock().0.back().map_or(Height::ZERO, |state| state.checkpoint.height)
    }

    /// Returns this bank's own checkpoint at `height`, if that block is committed.
    pub fn get_checkpoint(&self, height: Height) -> Result<Option<Checkpoint>> {
        let is_executed = height <= self.get_executed_height();
        is_executed.then(|| Ok(self.get_tables().blocks.read_record(height.0)?.checkpoint)).transpose()
    }

    /// Returns the `consensus_data` of the committed block at `height`. It can block on the archive's storage.
    pub fn read_consensus_data(&self, height: Height) -> Result<Vec<u8>> {
        // An installed snapshot has the state of its block, but not the block.
        if let Some(state) = self.0.executed.lock().0.iter().find(|state| state.checkpoint.height == height) {
            return Ok(state.consensus_data.clone());
        }
        let tables = self.get_tables();
        run_with_access(|| {
            let log_range = tables.blocks.read_record(height.0)?.log_range;
            Ok(tables.log.read_blocks(height, &[log_range])?.remove(0).consensus_data)
        })
    }

    /// Returns the newest certificate of a synced block. A power loss can revert it to that of [`Self::get_durable_time_ms`].
    pub fn get_certified(&self) -> Option<CertifiedCheckpoint> {
        self.get_tables().certificates.get_newest()
    }

    /// Returns the last certificate that the store had without its block, as a copy of a running store can.
    pub fn read_unreached_certificate(&self) -> Result<Option<CertifiedCheckpoint>> {
        self.get_tables().certificates.read_unreached()
    }

    /// Returns the block time up to which this bank can serve certified blocks to others, even after a power loss.
    pub fn get_durable_time_ms(&self) -> u64 {
        self.get_tables().certificates.get_durable_time_ms()
    }

    /// Returns the number of orders that queries return.
    pub fn count_orders(&self) -> u64 {
        self.get_view().map_or(0, |view| view.state.orders.len() as u64)
    }

    /// Returns the durable chain of committees, which can be ahead of the executed blocks.
    pub fn get_committees(&self) -> CommitteeChain {
        self.get_tables().committees.get_chain()
    }

    /// Verifies `changes` from another bank, makes the new ones durable, and returns whether there were any.
    pub fn add_committee_changes(&self, changes: Vec<ChainLink>) -> Result<bool, ImportError> {
        self.get_tables().committees.add_changes(changes)
    }

    /// Compares `certified_checkpoint` with this bank's own, and answers queries from it unless a newer one is known.
    ///
    /// The caller must have verified its signatures and executed its block. If that block ends an epoch, the change
    /// becomes durable first.
    pub fn record_certified(&self, certified_checkpoint: CertifiedCheckpoint) -> Result<()> {
        self.publish_view(certified_checkpoint).inspect_err(|error| self.get_tables().record_failure(error))
    }

    fn publish_view(&self, certified_checkpoint: CertifiedCheckpoint) -> Result<()> {
        let height = certified_checkpoint.checkpoint.height;
        let not_executed = || StoreError::InvalidInput(format!("certified height {height} has not been executed"));
        let own_checkpoint = match self.get_checkpoint(height) {
            // An installed snapshot is newer, or the block is archived or awaits repair.
            Err(StoreError::HistoryUnavailable { .. } | StoreError::DamagedHistory { .. }) => return Ok(()),
            result => result?.ok_or_else(not_executed)?,
        };
        if own_checkpoint != certified_checkpoint.checkpoint {
            return Err(StoreError::ConflictingCheckpoint { height });
        }
        self.save_committee_change(&certified_checkpoint)?;
        if height <= *self.0.synced_height.lock() {
            self.get_tables().certificates.save_newest(&certified_checkpoint)?;
        }
        let mut executed = self.0.executed.lock();
        let Some(state) = executed.advance_to(height) else { return Ok(()) };
        let view =
            CertifiedView { tables: self.get_tables(), certified_checkpoint, state, fetched_entries: HashMap::new() };
        let _replaced = self.0.certified.write().replace(Arc::new(view));
        drop(executed);
        Ok(())
    }

    fn save_committee_change(&self, certified: &CertifiedCheckpoint) -> Result<()> {
        let change = self.0.executed.lock().0.back().and_then(|state| state.build_committee_change(certified));
        match change.map(|change| self.add_committee_changes(vec![change.into()])) {
            None | Some(Ok(_)) => Ok(()),
            Some(Err(ImportError::Store(error))) => Err(error),
            Some(Err(ImportError::InvalidChunk(error))) => Err(StoreError::InvalidInput(error.to_string())),
        }
    }

    /// Makes the committed blocks durable, saves their newest certificate, and returns the last one's checkpoint.
    pub fn sync_blocks(&self) -> Result<Checkpoint> {
        let SharedState { executed, certified, synced_height, .. } = &*self.0;
        let view = certified.read().clone();
        let checkpoint = executed.lock().0.back().expect("the last state is never discarded").checkpoint;
        let tables = self.get_tables();
        tables.sync_log()?;
        let mut synced_height = synced_height.lock();
        *synced_height = checkpoint.height.max(*synced_height);
        drop(synced_height);
        let newer_view = certified.read().clone().filter(|view| view.state.checkpoint.height <= checkpoint.height);
        if let Some(view) = newer_view.or(view) {
            let result = tables.certificates.save_newest(&view.certified_checkpoint);
            result.inspect_err(|error| tables.record_failure(error))?;
        }
        Ok(checkpoint)
    }

    pub(crate) fn add_executed_states(&self, states: impl Iterator<Item = LedgerState>) {
        let mut executed = self.0.executed.lock();
        states.for_each(|state| executed.push(state));
    }
}
