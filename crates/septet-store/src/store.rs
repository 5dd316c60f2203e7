//! The single writer.

use crate::{
    Disk, ImportError, LocalDisk, Reader,
    base::Base,
    disk::Directory,
    error::Result,
    maintenance::Maintenance,
    manifest::{Manifest, Snapshot},
    reader::RecentStates,
    tables::Tables,
    write_batch::WriteBatch,
};
use septet_ledger::{
    Checkpoint, Genesis, Height, LedgerEntry,
    execution::{Block, BlockResult, Executor, LedgerState, Outcome, Verification},
    merkle_log::Frontier,
    view::{BlockChunk, GetBlocks},
};
use std::{mem::take, path::Path, sync::Arc};

/// What an empty block counts toward [`StoreOptions::snapshot_interval_bytes`], beyond its frame.
const BLOCK_COST_BYTES: u64 = 2_048;
/// Executed blocks go to other threads in groups of at least this many entries, which is worth a thread's wake-up.
const MIN_ENTRIES_PER_WRITE: usize = 1_024;

/// Settings that affect speed and memory, but no result.
#[derive(Clone, Copy, Debug)]
pub struct StoreOptions {
    /// Growth of the block log between two snapshots. The overlays and the replay after a restart are bounded by
    /// about five times this much.
    pub snapshot_interval_bytes: u64,
    /// The highest index level whose filters are kept in memory, at 1.5 bytes per key. A lookup reads one page from
    /// each run of a higher level. Levels 0 to 6 hold at most 4 billion keys, and each level less a quarter as many.
    pub max_filtered_level: u8,
    /// If false, snapshots are due at fixed log sizes, and maintenance runs inside the call that makes it due.
    pub use_background_threads: bool,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self { snapshot_interval_bytes: 96 << 20, max_filtered_level: 6, use_background_threads: true }
    }
}

impl StoreOptions {
    /// Returns the options for simulation: equal calls cause equal writes, and a short run reaches compaction.
    pub fn deterministic() -> Self {
        Self { snapshot_interval_bytes: 64 << 10, use_background_threads: false, ..Self::default() }
    }

    /// All banks have equal logs. A random phase keeps them from writing snapshots and compacting at the same time.
    fn draw_first_interval(&self) -> u64 {
        let interval = self.snapshot_interval_bytes;
        if self.use_background_threads { rand::random_range(0..=interval) } else { interval }
    }
}

/// The durable result of one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExecutedBlock {
    /// The checkpoint to sign.
    pub checkpoint: Checkpoint,
    /// One outcome for each operation of the block.
    pub outcomes: Vec<Outcome>,
    /// The new entries, including orders that an earlier block queued.
    pub entries: Vec<LedgerEntry>,
    /// The ledger's Merkle log before `entries`, from which their inclusion paths follow.
    pub frontier_before: Frontier,
}

/// How far state transfer has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransferProgress {
    /// The store's height.
    pub height: Height,
    /// The height of the certified checkpoint in the last chunk.
    pub target_height: Height,
    /// Whether `height` has reached `target_height`. A faulty bank may have sent an old checkpoint.
    pub is_complete: bool,
}

/// Where blocks come from, which decides whether they are verified and logged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum BlockSource {
    Consensus,
    Transfer,
    Log,
}

/// Executes blocks and keeps the ledger. Every call blocks, and every [`StoreError`](crate::StoreError) is permanent.
pub struct Store {
    genesis: Genesis,
    executor: Executor,
    pub(crate) tables: Arc<Tables>,
    pub(crate) batch: WriteBatch,
    reader: Reader,
    maintenance: Maintenance,
    options: StoreOptions,
    /// The result of [`Self::get_replay_cost`] at which the next snapshot is due.
    next_snapshot_cost: u64,
}

impl Store {
    /// Opens or creates the store in the directory at `path`, with the default options.
    pub fn open(path: &Path, genesis: Genesis) -> Result<Self> {
        Self::open_on(Arc::new(LocalDisk::open(path)?), genesis, StoreOptions::default())
    }

    /// Opens or creates the store on `disk`, and recovers every block whose execution call had returned.
    pub fn open_on(disk: Arc<dyn Disk>, genesis: Genesis, options: StoreOptions) -> Result<Self> {
        let directory = Directory::new(disk);
        // A killed process may have left a manifest whose name is not durable, while the old one's runs get removed.
        directory.sync_directory()?;
        let base = Base::open(&directory, &genesis, options.max_filtered_level)?;
        let manifest = Manifest::read_or_create(&directory, &genesis, base.get_note_frontier())?;
        let tables = Arc::new(Tables::open(directory, base, &manifest, options.max_filtered_level)?);
        let mut store = Self {
            executor: Executor::from_snapshot(genesis.clone(), manifest.snapshot.executor.clone()),
            batch: WriteBatch::new(manifest.snapshot.log_size),
            reader: Reader::new(tables.clone(), manifest.snapshot.executor.state.clone())?,
            maintenance: Maintenance::new(tables.clone(), manifest, options.use_background_threads),
            options,
            next_snapshot_cost: 0,
            genesis,
            tables,
        };
        store.next_snapshot_cost = store.get_replay_cost() + options.draw_first_interval();
        store.replay_log()?;
        Ok(store)
    }

    /// Returns the state after the last executed block, which may not be certified.
    pub fn get_state(&self) -> &LedgerState {
        self.executor.get_state()
    }

    /// Returns the checkpoint of the last executed block.
    pub fn get_checkpoint(&self) -> Checkpoint {
        self.get_state().checkpoint
    }

    /// Returns the `consensus_data` of the last executed block.
    pub fn get_consensus_data(&self) -> &[u8] {
        &self.get_state().consensus_data
    }

    /// Returns a handle for queries and certificates. The directory stays locked until all handles are dropped.
    pub fn get_reader(&self) -> Reader {
        self.reader.clone()
    }

    /// Executes consecutive `blocks` and makes them durable with one sync.
    pub fn execute_blocks(&mut self, blocks: Vec<Block>) -> Result<Vec<ExecutedBlock>> {
        self.commit_blocks(blocks, BlockSource::Consensus)
    }

    /// Returns the query whose answer, from any bank, [`Self::import_chunk`] needs next.
    pub fn get_transfer_query(&self) -> GetBlocks {
        GetBlocks { first_height: self.get_checkpoint().height + 1 }
    }

    /// Verifies a chunk from another bank, executes its blocks and makes them durable.
    pub fn import_chunk(&mut self, chunk: BlockChunk) -> Result<TransferProgress, ImportError> {
        chunk.verify(&self.genesis, self.get_state())?;
        self.commit_blocks(chunk.blocks, BlockSource::Transfer)?;
        let (height, target_height) = (self.get_checkpoint().height, chunk.certified_checkpoint.checkpoint.height);
        let is_complete = height >= target_height;
        if is_complete {
            self.reader.record_certified(chunk.certified_checkpoint)?;
        }
        Ok(TransferProgress { height, target_height, is_complete })
    }

    fn commit_blocks(&mut self, blocks: Vec<Block>, source: BlockSource) -> Result<Vec<ExecutedBlock>> {
        self.tables.check_failure()?;
        let result = self.apply_blocks(blocks, source).and_then(|executed| self.start_maintenance().map(|()| executed));
        result.inspect_err(|error| self.tables.record_failure(error))
    }

    /// Executes `blocks`, makes them durable with one sync, and lets them be certified.
    ///
    /// While one group of blocks executes, other threads encode and write the previous group.
    pub(crate) fn apply_blocks(&mut self, blocks: Vec<Block>, source: BlockSource) -> Result<Vec<ExecutedBlock>> {
        let Self { executor, batch, .. } = self;
        let verification = if source == BlockSource::Consensus { Verification::Full } else { Verification::Recorded };
        let (tables, mut blocks) = (&*self.tables, blocks.into_iter());
        let (mut executed, mut states, mut group) = (Vec::new(), RecentStates::default(), Vec::new());
        while blocks.len() > 0 {
            let (previous_group, mut write_result, mut entry_count) = (take(&mut group), Ok(()), 0);
            rayon::in_place_scope(|scope| -> Result<()> {
                if !previous_group.is_empty() {
                    scope.spawn(|_| write_result = batch.add_blocks(tables, &previous_group, source));
                    scope.spawn(|_| previous_group.iter().for_each(|result| tables.insert_tags(result)));
                }
                while entry_count < MIN_ENTRIES_PER_WRITE
                    && let Some(block) = blocks.next()
                {
                    if let Some(parent) = group.last().or(previous_group.last()) {
                        tables.insert_keys(parent);
                    }
                    let frontier_before = executor.get_state().ledger.clone();
                    let mut result = executor.execute_block(block, tables, verification)?;
                    states.push(executor.get_state().clone());
                    let entries = result.entries.iter().map(|item| item.entry).collect();
                    let outcomes = take(&mut result.outcomes);
                    executed.push(ExecutedBlock { checkpoint: result.checkpoint, outcomes, entries, frontier_before });
                    entry_count += result.entries.len();
                    group.push(result);
                }
                Ok(())
            })?;
            write_result?;
        }
        self.write_last_group(&group, source)?;
        self.reader.add_executed_states(states);
        metrics::gauge!("septet_store_log_bytes").set(self.batch.get_log_size() as f64);
        Ok(executed)
    }

    /// Writes `group` and syncs the log. No checkpoint depends on the overlays or on the hashes above the newest
    /// notes, so they overlap the sync.
    fn write_last_group(&mut self, group: &[BlockResult], source: BlockSource) -> Result<()> {
        let Some(last) = group.last() else { return Ok(()) };
        let Self { executor, batch, tables, .. } = self;
        rayon::in_place_scope(|scope| {
            scope.spawn(|_| executor.hash_notes());
            scope.spawn(|_| group.iter().for_each(|result| tables.insert_tags(result)));
            scope.spawn(|_| tables.insert_keys(last));
            batch.add_blocks(tables, group, source)?;
            batch.write_records(tables)?;
            tables.log.file.sync_data()
        })?;
        tables.tiles.append(&executor.take_tile_nodes())
    }

    /// A due snapshot is postponed while the previous one is written. Three intervals late, execution waits for it.
    fn start_maintenance(&mut self) -> Result<()> {
        let interval = self.options.snapshot_interval_bytes;
        let postponement = if self.maintenance.is_writing_snapshot() { 3 * interval } else { 0 };
        if self.get_replay_cost() >= self.next_snapshot_cost + postponement {
            let snapshot = Snapshot { executor: self.executor.to_snapshot(), log_size: self.batch.get_log_size() };
            self.maintenance.start_snapshot(snapshot)?;
            self.next_snapshot_cost = self.get_replay_cost() + interval;
        }
        self.maintenance.start_compaction_if_needed();
        self.maintenance.start_writeback_if_needed();
        Ok(())
    }

    /// Returns the work of replaying the whole log, in bytes.
    fn get_replay_cost(&self) -> u64 {
        self.batch.get_log_size() + self.get_checkpoint().height.0 * BLOCK_COST_BYTES
    }
}
