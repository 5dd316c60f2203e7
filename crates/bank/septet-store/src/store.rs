//! The single writer.

use crate::{
    Disk, ImportError, LocalDisk, PreparedBlock, Preparer, Reader, StoreError, disk::Directory, error::Result,
    maintenance::Maintenance, manifest::Snapshot, tables::Tables, write_batch::WriteBatch,
};
use septet_ledger::{
    Checkpoint, Genesis, Height, LedgerEntry, SnapshotId,
    execution::{Block, ExecutorSnapshot, LedgerState, Outcome, Verification},
    merkle_log::Frontier,
    view::{BlockChunk, GetBlocks},
};
use std::{path::Path, sync::Arc};

/// What an empty block counts toward [`StoreOptions::snapshot_interval_bytes`], beyond its frame.
const BLOCK_COST_BYTES: u64 = 2_048;
/// Writing fewer entries than this takes less time than waking another thread.
const MIN_ENTRIES_PER_WRITE: usize = 1_024;
/// Each prepared block holds a state, so this bounds the memory for a run of empty blocks.
const MAX_BLOCKS_PER_WRITE: usize = 256;

/// Settings that affect speed and memory, but no result.
#[derive(Clone, Copy, Debug)]
pub struct StoreOptions {
    /// Growth of the block log between two snapshots. The overlays and the replay after a restart are bounded by
    /// about five times this much.
    pub snapshot_interval_bytes: u64,
    /// The highest index level whose filters are kept in memory, at 1.5 bytes per key. A lookup reads one or two
    /// pages for all higher levels. Levels 0 to 5 hold 2 billion keys at most, and level 6 is empty from 4 billion keys on.
    pub max_filtered_level: u8,
    /// Entries and blocks between two certified snapshots. Five banks can sign one only if they have the same value.
    pub certified_snapshot_interval: u64,
    /// If false, snapshots are due at fixed log sizes, and maintenance runs inside the call that makes it due.
    pub use_background_threads: bool,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            snapshot_interval_bytes: 96 << 20,
            max_filtered_level: 6,
            certified_snapshot_interval: 1 << 18,
            use_background_threads: true,
        }
    }
}

impl StoreOptions {
    /// Returns the options for simulation: equal calls cause equal writes, and a short run reaches compaction
    /// and certified snapshots.
    pub fn deterministic() -> Self {
        Self {
            snapshot_interval_bytes: 64 << 10,
            certified_snapshot_interval: 48,
            use_background_threads: false,
            ..Self::default()
        }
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

impl From<&PreparedBlock> for ExecutedBlock {
    fn from(PreparedBlock { result, frontier_before, .. }: &PreparedBlock) -> Self {
        Self {
            checkpoint: result.checkpoint,
            outcomes: result.outcomes.clone(),
            entries: result.entries.iter().map(|item| item.entry).collect(),
            frontier_before: frontier_before.clone(),
        }
    }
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

/// Where blocks come from, which decides whether they are logged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum BlockSource {
    Network,
    Log,
}

/// Whether an all-bank restart may have to discard the blocks of a write.
#[derive(Clone, Copy)]
pub(crate) enum Finality {
    /// The blocks may never get a certificate, so a snapshot of them waits for one.
    Uncertified,
    /// A later certificate has proven the blocks, and a restart can lose it. A snapshot of them does not wait.
    Transferred,
    /// The blocks are certified, or no restart uses this store.
    Fixed,
}

/// Keeps the ledger. Every call blocks, and every [`StoreError`] but [`StoreError::ShardUnavailable`] is permanent.
pub struct Store {
    genesis: Genesis,
    /// The state after the last committed block.
    snapshot: ExecutorSnapshot,
    pub(crate) tables: Arc<Tables>,
    pub(crate) batch: WriteBatch,
    reader: Reader,
    maintenance: Maintenance,
    pub(crate) options: StoreOptions,
    /// The result of [`Self::get_replay_cost`] at which the next snapshot is due.
    next_snapshot_cost: u64,
}

impl Store {
    /// Opens or creates the store in the directory at `path`, with the default options.
    pub fn open(path: &Path, genesis: Genesis) -> Result<Self> {
        Self::open_on(Arc::new(LocalDisk::open(path)?), genesis, StoreOptions::default())
    }

    /// Opens or creates the store on `disk`, and recovers every block that was synced.
    pub fn open_on(disk: Arc<dyn Disk>, genesis: Genesis, options: StoreOptions) -> Result<Self> {
        let tables = Arc::new(Tables::open(Directory::new(disk), genesis, &options, None)?);
        Self::from_tables(tables.clone(), Reader::new(tables), options)
    }

    /// Resumes from the manifest of `tables`, which `reader` must read.
    pub(crate) fn from_tables(tables: Arc<Tables>, reader: Reader, options: StoreOptions) -> Result<Self> {
        let Snapshot { executor, log_size } = tables.get_snapshot();
        let mut store = Self {
            snapshot: executor,
            batch: WriteBatch::new(log_size),
            reader,
            maintenance: Maintenance::new(tables.clone(), options.use_background_threads),
            options,
            next_snapshot_cost: 0,
            genesis: tables.genesis.clone(),
            tables,
        };
        store.next_snapshot_cost = store.get_replay_cost() + options.draw_first_interval();
        store.replay_log()?;
        store.maintenance.start_shard_balancer_if_needed();
        Ok(store)
    }

    /// Returns the state after the last committed block, which may not be certified.
    pub fn get_state(&self) -> &LedgerState {
        &self.snapshot.state
    }

    /// Returns the checkpoint of the last committed block.
    pub fn get_checkpoint(&self) -> Checkpoint {
        self.get_state().checkpoint
    }

    /// Returns the `consensus_data` of the last committed block.
    pub fn get_consensus_data(&self) -> &[u8] {
        &self.get_state().consensus_data
    }

    /// Returns a handle for queries and certificates. The directory stays locked until all handles are dropped.
    pub fn get_reader(&self) -> Reader {
        self.reader.clone()
    }

    /// Returns an empty chain on top of the last committed block.
    pub fn create_preparer(&self) -> Preparer {
        Preparer::new(self.genesis.clone(), self.tables.clone(), self.snapshot.clone())
    }

    /// Writes the final `blocks`, which must follow the last committed one. [`Reader::sync_blocks`] makes them durable.
    pub fn commit_blocks(&mut self, blocks: &[Arc<PreparedBlock>]) -> Result<()> {
        self.run_write(Finality::Uncertified, |store| store.write_blocks(blocks, BlockSource::Network))
    }

    /// Prepares, commits and syncs consecutive `blocks`, which [`Self::discard_blocks_above`] may be unable to remove.
    pub fn execute_blocks(&mut self, blocks: Vec<Block>) -> Result<Vec<ExecutedBlock>> {
        self.run_write(Finality::Fixed, |store| {
            let mut preparer = store.create_preparer();
            let blocks: Vec<_> =
                blocks.into_iter().map(|block| preparer.prepare_block(block)).collect::<Result<_>>()?;
            store.write_blocks(&blocks, BlockSource::Network)?;
            store.reader.sync_blocks()?;
            Ok(blocks.iter().map(|block| ExecutedBlock::from(&**block)).collect())
        })
    }

    /// Returns the query whose answer, from any bank, [`Self::import_chunk`] needs next.
    pub fn get_transfer_query(&self) -> GetBlocks {
        GetBlocks { first_height: self.get_checkpoint().height + 1 }
    }

    /// Verifies a chunk from another bank, executes its blocks and makes them durable.
    pub fn import_chunk(&mut self, chunk: BlockChunk) -> Result<TransferProgress, ImportError> {
        chunk.verify(&self.tables.committees.get_current(), self.get_state())?;
        let target_height = chunk.certified_checkpoint.checkpoint.height;
        self.run_write(Finality::Transferred, |store| {
            let result = match store.apply_recorded_blocks(chunk.blocks, BlockSource::Network) {
                // The blocks before the failed lookup stay, and the next chunk follows them.
                result @ (Ok(_) | Err(StoreError::ShardUnavailable { .. })) => result,
                Err(error) => return Err(error),
            };
            if store.reader.sync_blocks()?.height >= target_height {
                store.reader.record_certified(chunk.certified_checkpoint)?;
            }
            Ok(result)
        })??;
        let height = self.get_checkpoint().height;
        Ok(TransferProgress { height, target_height, is_complete: height >= target_height })
    }

    /// Runs `write` and then the due maintenance, unless an earlier write has failed.
    fn run_write<T>(&mut self, finality: Finality, write: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.tables.check_failure()?;
        let result = write(self).and_then(|output| self.start_maintenance(finality).map(|()| output));
        result.inspect_err(|error| self.tables.record_failure(error))
    }

    /// Executes and writes recorded `blocks`, and returns their checkpoints.
    ///
    /// While one group of blocks executes, other threads write the previous group.
    pub(crate) fn apply_recorded_blocks(&mut self, blocks: Vec<Block>, source: BlockSource) -> Result<Vec<Checkpoint>> {
        let mut preparer = self.create_preparer();
        let mut checkpoints = Vec::with_capacity(blocks.len());
        let mut blocks = blocks.into_iter();
        let mut group = prepare_group(&mut preparer, &mut blocks)?;
        while !group.is_empty() {
            let mut write_result = Ok(());
            let next_group = rayon::in_place_scope(|scope| {
                scope.spawn(|_| write_result = self.write_blocks(&group, source));
                prepare_group(&mut preparer, &mut blocks)
            });
            write_result?;
            preparer.release_blocks(self.get_checkpoint().height);
            checkpoints.extend(group.iter().map(|block| block.result.checkpoint));
            group = next_group?;
        }
        Ok(checkpoints)
    }

    /// Writes `blocks` without a sync, and lets them be certified.
    fn write_blocks(&mut self, blocks: &[Arc<PreparedBlock>], source: BlockSource) -> Result<()> {
        let Some(last) = blocks.last() else { return Ok(()) };
        self.check_parents(blocks)?;
        self.tables.check_shard_versions(self.get_checkpoint().entry_count)?;
        let Self { batch, tables, .. } = self;
        let insert_keys = || blocks.iter().for_each(|block| tables.insert_keys(&block.result));
        let insert_tags = || blocks.iter().for_each(|block| tables.insert_tags(&block.result));
        let mut write_files = || {
            batch.add_blocks(tables, blocks, source)?;
            batch.write_records(tables)?;
            blocks.iter().try_for_each(|block| tables.tiles.append(&block.tile_nodes))
        };
        if blocks.iter().map(|block| block.result.entries.len()).sum::<usize>() < MIN_ENTRIES_PER_WRITE {
            insert_keys();
            insert_tags();
            write_files()?;
        } else {
            rayon::in_place_scope(|scope| {
                scope.spawn(|_| insert_keys());
                scope.spawn(|_| insert_tags());
                write_files()
            })?;
        }
        self.find_snapshot_candidate(blocks);
        self.snapshot = last.snapshot.clone();
        self.reader.add_executed_states(blocks.iter().map(|block| block.snapshot.state.clone()));
        metrics::gauge!("septet_store_log_bytes").set(self.batch.get_log_size() as f64);
        Ok(())
    }

    /// Hands the state of the last of `blocks` that has a certified snapshot to the [`Reader`], which hashes it later.
    fn find_snapshot_candidate(&self, blocks: &[Arc<PreparedBlock>]) {
        let mut parent = &self.snapshot.state.checkpoint;
        for block in blocks {
            if SnapshotId::is_due(parent, &block.result.checkpoint, self.options.certified_snapshot_interval) {
                self.tables.snapshots.set_candidate(block.snapshot.clone());
            }
            parent = &block.result.checkpoint;
        }
    }

    fn check_parents(&self, blocks: &[Arc<PreparedBlock>]) -> Result<()> {
        let mut parent = &self.snapshot.state.checkpoint;
        for checkpoint in blocks.iter().map(|block| &block.result.checkpoint) {
            if checkpoint.previous_hash != parent.compute_hash() {
                let cause = format!("prepared block {} does not extend block {}", checkpoint.height, parent.height);
                return Err(StoreError::InvalidInput(cause));
            }
            parent = checkpoint;
        }
        Ok(())
    }

    /// A due snapshot is postponed until the previous one is written. Three intervals late, execution waits for that
    /// write, which then starts even without a certificate, so that the overlays stay bounded.
    pub(crate) fn start_maintenance(&mut self, finality: Finality) -> Result<()> {
        let interval = self.options.snapshot_interval_bytes;
        let postponement = if self.maintenance.has_unwritten_snapshot() { 3 * interval } else { 0 };
        if self.get_replay_cost() >= self.next_snapshot_cost + postponement {
            self.seal_snapshot()?;
        }
        let max_height = match finality {
            Finality::Uncertified => {
                self.reader.get_certified().map_or(Height::ZERO, |newest| newest.checkpoint.height)
            }
            Finality::Transferred | Finality::Fixed => self.get_checkpoint().height,
        };
        self.maintenance.start_snapshot_up_to(max_height, finality);
        self.maintenance.start_compaction_if_needed();
        self.maintenance.start_writeback_if_needed();
        self.maintenance.start_shard_balancer_if_needed();
        Ok(())
    }

    fn seal_snapshot(&mut self) -> Result<()> {
        self.next_snapshot_cost = self.get_replay_cost() + self.options.snapshot_interval_bytes;
        self.maintenance
            .seal_snapshot(Snapshot { executor: self.snapshot.clone(), log_size: self.batch.get_log_size() })
    }

    /// Brings the manifest to the last committed block.
    pub(crate) fn write_snapshot(&mut self) -> Result<()> {
        self.seal_snapshot()?;
        self.maintenance.finish_snapshot()
    }

    /// Waits until no other thread writes a certificate.
    pub(crate) fn wait_for_certificate_writers(&mut self) -> Result<()> {
        self.maintenance.wait_for_writeback();
        self.maintenance.finish_snapshot()
    }

    /// Returns the work of replaying the whole log, in bytes.
    fn get_replay_cost(&self) -> u64 {
        self.batch.get_log_size() + self.get_checkpoint().height.0 * BLOCK_COST_BYTES
    }
}

/// Executes recorded `blocks` up to [`MIN_ENTRIES_PER_WRITE`] operations or [`MAX_BLOCKS_PER_WRITE`] blocks, and hashes
/// their notes together.
fn prepare_group(preparer: &mut Preparer, blocks: &mut std::vec::IntoIter<Block>) -> Result<Vec<Arc<PreparedBlock>>> {
    let mut group = Vec::new();
    let (mut operation_count, mut is_last) = (0, false);
    while !is_last && let Some(block) = blocks.next() {
        operation_count += block.operations.len();
        is_last =
            operation_count >= MIN_ENTRIES_PER_WRITE || group.len() + 1 == MAX_BLOCKS_PER_WRITE || blocks.len() == 0;
        group.push(preparer.execute_block(block, Verification::Recorded, is_last)?);
    }
    Ok(group)
}
