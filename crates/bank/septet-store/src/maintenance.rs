//! Snapshots, compaction, writeback and the shards. Each has its own thread, so a long compaction never delays a snapshot.

use crate::{
    disk::BACKGROUND_SYNC_SIZE,
    error::Result,
    index::{ALL_LEVELS, Index, LARGE_LEVELS, SMALL_LEVELS},
    manifest::Snapshot,
    segmented_file::SegmentedFile,
    shards::balance_shards,
    store::Finality,
    tables::Tables,
};
use itertools::Itertools as _;
use parking_lot::Mutex;
use septet_ledger::Height;
use std::{
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

/// The source levels of each compaction thread. Large merges run in parallel, and never delay a small one.
const COMPACTION_LEVELS: [RangeInclusive<u8>; 4] = [SMALL_LEVELS, LARGE_LEVELS, LARGE_LEVELS, LARGE_LEVELS];
/// The pause between two passes over the shards.
const SHARD_PASS_INTERVAL: Duration = Duration::from_secs(1);
/// Without background threads, one write in this many runs a pass.
const WRITES_PER_SHARD_PASS: u64 = 4;

pub(crate) struct Maintenance {
    shared: Arc<SharedState>,
    use_background_threads: bool,
    /// The snapshot whose overlays are sealed, until a thread starts to write it.
    pending_snapshot: Option<Snapshot>,
    snapshot_thread: Option<JoinHandle<()>>,
    /// By [`COMPACTION_LEVELS`].
    compaction_threads: [Option<JoinHandle<()>>; COMPACTION_LEVELS.len()],
    writeback_thread: Option<JoinHandle<()>>,
    shard_thread: Option<JoinHandle<()>>,
    write_count: u64,
}

struct SharedState {
    tables: Arc<Tables>,
    array_sync_lock: Mutex<()>,
    is_cancelled: AtomicBool,
}

impl Maintenance {
    pub fn new(tables: Arc<Tables>, use_background_threads: bool) -> Self {
        let shared = Arc::new(SharedState { tables, array_sync_lock: Mutex::default(), is_cancelled: false.into() });
        Self {
            shared,
            use_background_threads,
            pending_snapshot: None,
            snapshot_thread: None,
            compaction_threads: Default::default(),
            writeback_thread: None,
            shard_thread: None,
            write_count: 0,
        }
    }

    pub fn has_unwritten_snapshot(&self) -> bool {
        self.pending_snapshot.is_some() || is_running(&self.snapshot_thread)
    }

    /// Returns once the last sealed snapshot is written, whether or not its block is certified.
    pub fn finish_snapshot(&mut self) -> Result<()> {
        self.start_snapshot_up_to(Height(u64::MAX), Finality::Uncertified);
        join_thread(&mut self.snapshot_thread);
        self.shared.tables.check_failure()
    }

    pub fn wait_for_writeback(&mut self) {
        join_thread(&mut self.writeback_thread);
    }

    /// Finishes the previous snapshot, and seals the overlays for `snapshot`.
    pub fn seal_snapshot(&mut self, snapshot: Snapshot) -> Result<()> {
        self.finish_snapshot()?;
        self.shared.list_indexes().into_iter().for_each(Index::seal_overlay);
        self.pending_snapshot = Some(snapshot);
        Ok(())
    }

    /// Starts to write the pending snapshot, unless its block is above `max_height`.
    pub fn start_snapshot_up_to(&mut self, max_height: Height, finality: Finality) {
        if let Some(snapshot) = self.pending_snapshot.take_if(|pending| pending.get_checkpoint().height <= max_height) {
            self.snapshot_thread = self.start_task(move |shared| shared.write_snapshot(snapshot, finality));
        }
    }

    /// Starts one more thread at most, so that it has claimed its runs before the next call looks for work.
    pub fn start_compaction_if_needed(&mut self) {
        let thread_levels = if self.use_background_threads { &COMPACTION_LEVELS[..] } else { &[ALL_LEVELS] };
        let idle_threads =
            thread_levels.iter().enumerate().filter(|&(index, _)| !is_running(&self.compaction_threads[index]));
        let has_due_merge = |(_, levels): &(usize, &RangeInclusive<u8>)| {
            self.shared.list_indexes().iter().any(|index| index.has_due_merge((*levels).clone()))
        };
        let due_thread = idle_threads.dedup_by(|left, right| left.1 == right.1).find(has_due_merge);
        if let Some((index, levels)) = due_thread.map(|(index, levels)| (index, levels.clone())) {
            join_thread(&mut self.compaction_threads[index]);
            self.compaction_threads[index] = self.start_task(move |shared| shared.compact_indexes(levels));
        }
    }

    /// Syncs the arrays as they grow, so that a snapshot finds little to sync, and the newest certificate when it is due.
    pub fn start_writeback_if_needed(&mut self) {
        let is_due = self.shared.list_writeback_files().next().is_some()
            || self.shared.tables.certificates.needs_sync()
            || self.shared.tables.has_obsolete_rollback_point();
        if is_due && !is_running(&self.writeback_thread) {
            join_thread(&mut self.writeback_thread);
            self.writeback_thread = self.start_task(SharedState::write_back);
        }
    }

    /// Its thread runs until the store closes, so that a lost copy is replaced while the ledger is idle too.
    pub fn start_shard_balancer_if_needed(&mut self) {
        self.write_count += 1;
        if self.shared.tables.keys.shards.link.is_none() || self.shard_thread.is_some() {
            return;
        }
        if self.use_background_threads {
            self.shard_thread = self.start_task(SharedState::run_shard_passes);
        } else if self.write_count.is_multiple_of(WRITES_PER_SHARD_PASS) {
            self.start_task(|shared| balance_shards(&shared.tables, &shared.is_cancelled));
        }
    }

    fn start_task(&self, task: impl FnOnce(&SharedState) -> Result<()> + Send + 'static) -> Option<JoinHandle<()>> {
        let shared = self.shared.clone();
        let run_task = move || task(&shared).unwrap_or_else(|error| shared.tables.record_failure(&error));
        if self.use_background_threads {
            return Some(thread::spawn(run_task));
        }
        run_task();
        None
    }
}

impl Drop for Maintenance {
    fn drop(&mut self) {
        self.shared.is_cancelled.store(true, Ordering::Relaxed);
        self.shard_thread.iter().for_each(|thread| thread.thread().unpark());
        join_thread(&mut self.shard_thread);
        join_thread(&mut self.snapshot_thread);
        self.compaction_threads.iter_mut().for_each(join_thread);
        join_thread(&mut self.writeback_thread);
    }
}

fn is_running(thread: &Option<JoinHandle<()>>) -> bool {
    thread.as_ref().is_some_and(|thread| !thread.is_finished())
}

fn join_thread(thread: &mut Option<JoinHandle<()>>) {
    if let Some(Err(panic)) = thread.take().map(JoinHandle::join) {
        std::panic::resume_unwind(panic);
    }
}

impl SharedState {
    fn list_indexes(&self) -> [&Index; 2] {
        [&self.tables.keys, &self.tables.tags]
    }

    fn list_writeback_files(&self) -> impl Iterator<Item = &SegmentedFile> {
        self.tables.list_array_files().filter(|file| file.get_unsynced_size() >= BACKGROUND_SYNC_SIZE as u64)
    }

    /// Linux reports a write error to one sync only, so no sync may succeed during or after a failed one.
    fn sync_arrays<'a>(&self, mut files: impl Iterator<Item = &'a SegmentedFile>) -> Result<()> {
        let _guard = self.array_sync_lock.lock();
        self.tables.check_failure()?;
        files.try_for_each(SegmentedFile::sync_data).inspect_err(|error| self.tables.record_failure(error))
    }

    fn write_back(&self) -> Result<()> {
        self.sync_arrays(self.list_writeback_files())?;
        if self.tables.has_obsolete_rollback_point() {
            self.tables.release_rollback_point()?;
        }
        if self.tables.certificates.needs_sync() { self.tables.certificates.sync_newest() } else { Ok(()) }
    }

    fn write_snapshot(&self, snapshot: Snapshot, finality: Finality) -> Result<()> {
        let write_overlay = |index| Ok((index, Index::write_sealed_overlay(index)?));
        let changes = self.list_indexes().into_iter().map(write_overlay).collect::<Result<_>>()?;
        self.tables.sync_log()?;
        self.sync_arrays(self.tables.list_array_files())?;
        self.tables.commit_snapshot(snapshot, changes, finality)
    }

    fn run_shard_passes(&self) -> Result<()> {
        while !self.is_cancelled.load(Ordering::Relaxed) {
            self.tables.check_failure()?;
            balance_shards(&self.tables, &self.is_cancelled)?;
            thread::park_timeout(SHARD_PASS_INTERVAL);
        }
        Ok(())
    }

    fn compact_indexes(&self, levels: RangeInclusive<u8>) -> Result<()> {
        loop {
            let _guard = self.tables.keys.merge_lock.read();
            let mut changes = Vec::new();
            for index in self.list_indexes() {
                changes
                    .extend(index.merge_runs_from(levels.clone(), &self.is_cancelled)?.map(|change| (index, change)));
            }
            if changes.is_empty() {
                return Ok(());
            }
            self.tables.commit_changes(None, changes)?;
        }
    }
}
