//! Builds the directories of keys. Those of payments are the same for all wallets, and are cached.

use std::{
    convert::Infallible,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use futures::{StreamExt as _, stream::FuturesUnordered};
use lru::LruCache;
use metrics::counter;
use parking_lot::Mutex;
use septet_api::{
    ApiError, ErrorCode,
    reads::{DirectoryBuilder, DirectoryLayout, RowTable, Share, TableAnswer},
};
use septet_ledger::view::{GetBucket, GetBucketKeys, GetPaymentKeys, MAX_PAYMENT_KEY_POSITIONS};
use septet_link::Environment;
use tokio::sync::{OnceCell, Semaphore, mpsc, oneshot};

use super::{
    MAX_OPEN_REQUESTS,
    scans::SharedTable,
    tables::{compute_answer, create_answer},
};
use crate::Worker;

/// A directory of fewer positions is at the end of the ledger, and is replaced within seconds.
const MIN_LARGE_POSITIONS: u64 = 1 << 20;
const SMALL_CACHE_BYTES: usize = 64 << 20;
/// Bounds the memory of unfinished directories, and the calls to the validator that they take.
const MAX_CONCURRENT_BUILDS: usize = 2;
/// A cell whose build has failed takes no part of the capacity in bytes.
const MAX_CELLS: usize = 4_096;

type Cell = Arc<OnceCell<Arc<SharedTable>>>;

/// A request for a large directory.
struct BuildJob {
    layout: DirectoryLayout,
    responder: oneshot::Sender<Result<Arc<SharedTable>, ApiError>>,
}

struct Cells {
    /// Each cell with the size of its table, which is 0 until that is built.
    sized_cells: LruCache<DirectoryLayout, (Cell, usize)>,
    capacity_bytes: usize,
}

struct DirectoryCache {
    cells: Mutex<Cells>,
    build_permits: Semaphore,
}

impl DirectoryCache {
    fn new(capacity_bytes: usize) -> Self {
        let sized_cells = LruCache::sparse(MAX_CELLS.try_into().expect("MAX_CELLS is positive"));
        Self {
            cells: Mutex::new(Cells { sized_cells, capacity_bytes }),
            build_permits: Semaphore::new(MAX_CONCURRENT_BUILDS),
        }
    }

    /// Returns the table of `layout`. Concurrent callers share one `build`, and a failure is not cached.
    async fn get_or_build(
        &self,
        layout: &DirectoryLayout,
        build: impl Future<Output = Result<RowTable, ApiError>>,
    ) -> Result<Arc<SharedTable>, ApiError> {
        let cell = self.cells.lock().sized_cells.get_or_insert_ref(layout, Default::default).0.clone();
        let build_table = || async {
            let _permit = self.build_permits.acquire().await;
            counter!("septet_worker_read_cache_misses_total", "cache" => "directories").increment(1);
            let table = build.await?;
            self.record_size(layout, table.count_bytes());
            Ok(SharedTable::new(table))
        };
        cell.get_or_try_init(build_table).await.cloned()
    }

    /// Answers `job`. A cancelled job ends at once, unless its `build` has started.
    ///
    /// A build takes seconds, in which wallets time out and ask again. If it ended with its request, none would finish.
    async fn run_job(&self, job: BuildJob, build: impl Future<Output = Result<RowTable, ApiError>>) {
        let (BuildJob { layout, mut responder }, has_started) = (job, AtomicBool::new(false));
        let mut table = pin!(self.get_or_build(&layout, async {
            has_started.store(true, Ordering::Relaxed);
            build.await
        }));
        tokio::select! {
            biased;
            () = responder.closed() => if has_started.load(Ordering::Relaxed) {
                drop(table.await);
            },
            result = &mut table => drop(responder.send(result)),
        }
    }

    /// Evicts the least recently used tables until the one of `layout` fits, or is the only one.
    fn record_size(&self, layout: &DirectoryLayout, size: usize) {
        let Cells { sized_cells, capacity_bytes } = &mut *self.cells.lock();
        if let Some((_, recorded_size)) = sized_cells.get_mut(layout) {
            *recorded_size = size;
        }
        let mut total_size: usize = sized_cells.iter().map(|(_, (_, size))| size).sum();
        while total_size > *capacity_bytes && sized_cells.len() > 1 {
            total_size -= sized_cells.pop_lru().map_or(0, |(_, (_, size))| size);
        }
    }
}

/// Small directories have their own cache, so that they evict no large one and wait for none to be built.
pub struct Directories {
    small: DirectoryCache,
    large: DirectoryCache,
    job_sender: mpsc::Sender<BuildJob>,
    job_receiver: tokio::sync::Mutex<mpsc::Receiver<BuildJob>>,
}

impl Directories {
    pub fn new(capacity_bytes: usize) -> Self {
        let (job_sender, job_receiver) = mpsc::channel(MAX_OPEN_REQUESTS);
        let (small, large) = (DirectoryCache::new(SMALL_CACHE_BYTES), DirectoryCache::new(capacity_bytes));
        Self { small, large, job_sender, job_receiver: job_receiver.into() }
    }

    pub fn set_capacity(&self, capacity_bytes: usize) {
        self.large.cells.lock().capacity_bytes = capacity_bytes;
    }
}

impl<E: Environment> Worker<E> {
    /// Runs the jobs of large directories. Besides those of open requests, at most [`MAX_CONCURRENT_BUILDS`] exist.
    pub(crate) async fn build_large_directories(&self) -> Infallible {
        let Directories { large, job_receiver, .. } = &self.reads.directories;
        let (mut job_receiver, mut jobs) = (job_receiver.lock().await, FuturesUnordered::new());
        loop {
            tokio::select! {
                biased;
                Some(()) = jobs.next() => {}
                Some(job) = job_receiver.recv() => {
                    let build = self.build_directory(job.layout.clone());
                    jobs.push(large.run_job(job, build));
                }
            }
        }
    }

    pub(super) async fn answer_directory(
        &self,
        layout: DirectoryLayout,
        shares: Vec<Share>,
    ) -> Result<TableAnswer, ApiError> {
        if layout.positions.end - layout.positions.start >= MIN_LARGE_POSITIONS {
            let (responder, response) = oneshot::channel();
            let job = BuildJob { layout, responder };
            self.reads.directories.job_sender.try_send(job).map_err(|_| ErrorCode::Overloaded)?;
            let table = response.await.map_err(|_| ErrorCode::Unavailable)??;
            let schedule_pass = || async {
                let (_permit, table) = (self.reads.pass_permits.acquire().await, table.clone());
                self.run_computation(move || table.run_pass()).await
            };
            return Ok(create_answer(&table.rows, table.compute_results(shares, schedule_pass).await));
        }
        let _permit = self.reads.sync_permits.acquire().await;
        let table = self.reads.directories.small.get_or_build(&layout, self.build_directory(layout.clone())).await?;
        Ok(self.run_computation(move || compute_answer(&table.rows, &shares)).await)
    }

    pub(super) async fn answer_public_keys(
        &self,
        bucket: GetBucket,
        shares: Vec<Share>,
    ) -> Result<TableAnswer, ApiError> {
        let _permits = (self.reads.sync_permits.acquire().await, self.reads.scan_permits.acquire().await);
        let mut builder = DirectoryBuilder::new(DirectoryLayout::for_public_notes(bucket.positions.clone()));
        let page = self.answer_query(GetBucketKeys(bucket)).await?;
        let compute = move || {
            builder.insert_public_keys(page);
            compute_answer(&builder.build_table(), &shares)
        };
        Ok(self.run_computation(compute).await)
    }

    async fn build_directory(&self, layout: DirectoryLayout) -> Result<RowTable, ApiError> {
        let mut builder = self.run_computation(|| DirectoryBuilder::new(layout)).await;
        while let Some(missing) = builder.get_missing_positions() {
            let end = missing.end.min(missing.start + MAX_PAYMENT_KEY_POSITIONS);
            let payments = self.answer_query(GetPaymentKeys { positions: missing.start..end }).await?;
            let insert_payments = move || {
                builder.insert_payments(payments, end);
                builder
            };
            builder = self.run_computation(insert_payments).await;
        }
        Ok(self.run_computation(|| builder.build_table()).await)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn finishes_a_started_build_but_starts_none_for_a_cancelled_request() {
        let (cache, gate) = (DirectoryCache::new(1 << 20), Semaphore::new(0));
        let layouts = [1, 2, 3].map(|end| DirectoryLayout::for_public_notes(0..end));
        let start_job = |layout: &DirectoryLayout| {
            let (responder, response) = oneshot::channel();
            let build = async {
                _ = gate.acquire().await;
                Ok(RowTable::from_rows([vec![0; 1_000]]))
            };
            (cache.run_job(BuildJob { layout: layout.clone(), responder }, build), response)
        };
        let (jobs, responses): (Vec<_>, Vec<_>) = layouts.iter().map(start_job).unzip();
        let mut jobs = pin!(futures::future::join_all(jobs));
        assert!(futures::poll!(&mut jobs).is_pending());
        drop(responses);
        gate.close();
        jobs.await;
        for (index, layout) in layouts.iter().enumerate() {
            let is_cached = cache.get_or_build(layout, async { Err(ErrorCode::Unavailable.into()) }).await.is_ok();
            assert_eq!(is_cached, index < MAX_CONCURRENT_BUILDS, "directory {index}");
        }
    }

    #[tokio::test]
    async fn builds_each_directory_once_until_it_is_evicted() {
        let (cache, build_count) = (DirectoryCache::new(2_500), Cell::new(0));
        for (end, expected_count) in [(1, 1), (2, 2), (1, 2), (3, 3), (1, 3), (2, 4)] {
            let build = async {
                build_count.set(build_count.get() + 1);
                Ok(RowTable::from_rows([vec![0; 1_000]]))
            };
            cache.get_or_build(&DirectoryLayout::for_public_notes(0..end), build).await.unwrap();
            assert_eq!(build_count.get(), expected_count, "directory 0..{end}");
        }
    }
}
