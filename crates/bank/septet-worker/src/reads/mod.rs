//! Answers wallets' private reads from cached tiles and pages, so that their cost falls on workers, not on the validator.

mod cache;
mod context;
mod directories;
mod scans;
mod tables;
mod tags;

use std::{collections::BTreeSet, num::NonZeroUsize, sync::Arc, time::Duration};

use futures::{
    StreamExt as _, TryStreamExt as _,
    future::{OptionFuture, try_join_all},
    stream,
};
use septet_api::{
    ApiError, ErrorCode,
    reads::{HashedTile, ReadRequest, ReadResponse, RowChunk, TileSet, list_tiles},
};
use septet_crypto::TileId;
use septet_ledger::{Checkpoint, view::GetTile};
use septet_link::{Environment, run_blocking, run_with_timeout};
use tokio::sync::Semaphore;

use self::{cache::TileCache, context::PathService, directories::Directories, tags::TagService};
use super::{Worker, ledger_view::LedgerView};

/// How long a read waits for the checkpoint that it needs. An idle ledger has one every second.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_millis(1_500);
const DEFAULT_CACHE_MIB: NonZeroUsize = NonZeroUsize::new(1_024).unwrap();
/// A tile takes 11 KiB, and a page 85 KiB.
const TILES_PER_MIB: usize = 93;
const PAGES_PER_MIB: usize = 12;
/// The operations of eight windows take 80 MiB. Only restores read them, each window a few times in a row.
const OPERATION_PAGE_COUNT: NonZeroUsize = NonZeroUsize::new(320).unwrap();
/// These sizes hold over 16 hours at 3,000 payments/s, so any further memory goes to pages.
const MAX_DIRECTORY_MIB: usize = 4_096;
const MAX_TILE_MIB: usize = 16_384;
/// The validator scans keys slowly, so these queries must not take all calls from the worker.
const MAX_CONCURRENT_SCANS: usize = 4;
const MAX_OPEN_REQUESTS: usize = 8_192;
/// Bounds the memory of uncached data. Each load holds at most one window or one bucket.
const MAX_CONCURRENT_LOADS: usize = 32;
const MAX_QUERIES_PER_LOAD: usize = 16;

/// Returns the results of `loads` in order. Few run at once, so that one large table does not fill the queue of queries.
fn run_loads<T, F: Future<Output = Result<T, ApiError>>>(
    loads: impl Iterator<Item = F>,
) -> impl Future<Output = Result<Vec<T>, ApiError>> {
    stream::iter(Vec::from_iter(loads)).buffered(MAX_QUERIES_PER_LOAD).try_collect()
}

/// The capacities of the caches.
struct CacheSizes {
    tile_count: NonZeroUsize,
    page_count: NonZeroUsize,
    directory_bytes: usize,
}

impl CacheSizes {
    /// Gives up to half of `size_mib` to directories, up to a quarter to tiles, and the remainder to pages.
    fn new(size_mib: NonZeroUsize) -> Self {
        let size_mib = size_mib.get();
        let (directory_mib, tile_mib) = (MAX_DIRECTORY_MIB.min(size_mib / 2), MAX_TILE_MIB.min(size_mib / 4));
        let page_count = (size_mib - directory_mib - tile_mib).saturating_mul(PAGES_PER_MIB);
        let [tile_count, page_count] =
            [tile_mib * TILES_PER_MIB, page_count].map(|count| NonZeroUsize::new(count).unwrap_or(NonZeroUsize::MIN));
        Self { tile_count, page_count, directory_bytes: directory_mib << 20 }
    }
}

pub struct ReadService {
    tiles: TileCache<HashedTile>,
    /// The encoded entries of each leaf tile.
    pages: TileCache<RowChunk>,
    /// The encoded operations of each two leaf tiles.
    operation_pages: TileCache<RowChunk>,
    paths: PathService,
    directories: Directories,
    tags: TagService,
    request_permits: Semaphore,
    /// Contexts and changes have their own permits, so that no sync delays a payment.
    payment_permits: Semaphore,
    sync_permits: Semaphore,
    scan_permits: Semaphore,
    /// Passes over large directories take at most half of the reads' threads. A longer wait only makes a pass larger.
    pass_permits: Semaphore,
    thread_permits: Arc<Semaphore>,
}

impl ReadService {
    /// Reads use at most half of `thread_count` threads, which leaves the others to proof verification.
    pub fn new(thread_count: usize) -> Self {
        let sizes = CacheSizes::new(DEFAULT_CACHE_MIB);
        Self {
            tiles: TileCache::new("tiles", sizes.tile_count),
            pages: TileCache::new("pages", sizes.page_count),
            operation_pages: TileCache::new("operations", OPERATION_PAGE_COUNT),
            paths: PathService::default(),
            directories: Directories::new(sizes.directory_bytes),
            tags: TagService::default(),
            request_permits: Semaphore::new(MAX_OPEN_REQUESTS),
            payment_permits: Semaphore::new(MAX_CONCURRENT_LOADS),
            sync_permits: Semaphore::new(MAX_CONCURRENT_LOADS),
            scan_permits: Semaphore::new(MAX_CONCURRENT_SCANS),
            pass_permits: Semaphore::new((thread_count / 4).max(1)),
            thread_permits: Arc::new(Semaphore::new((thread_count / 2).max(1))),
        }
    }

    pub fn resize_caches(&self, size_mib: NonZeroUsize) {
        let sizes = CacheSizes::new(size_mib);
        self.tiles.set_capacity(sizes.tile_count);
        self.pages.set_capacity(sizes.page_count);
        self.directories.set_capacity(sizes.directory_bytes);
    }
}

impl<E: Environment> Worker<E> {
    /// Answers `request` from certified state. Each finished table holds a reservation while it waits for the others.
    pub async fn answer_reads<R>(
        &self,
        request: ReadRequest,
        reserve_bytes: impl Fn(usize) -> R,
    ) -> Result<ReadResponse, ApiError> {
        let _permit = self.reads.request_permits.try_acquire().map_err(|_| ErrorCode::Overloaded)?;
        let context = OptionFuture::from(request.context.map(|read| self.answer_context(read))).await.transpose()?;
        let (checkpoint, reserve_bytes) = (&self.wait_for_tables(&request.tables).await?, &reserve_bytes);
        let answer_table = |read| async move {
            let answer = self.answer_table(read, checkpoint).await?;
            let reservation = reserve_bytes(answer.rows.iter().chain(&answer.paths).map(Vec::capacity).sum());
            Ok::<_, ApiError>((answer, reservation))
        };
        let answers = try_join_all(request.tables.into_iter().map(answer_table)).await?;
        Ok(ReadResponse { context, tables: answers.into_iter().map(|(answer, _)| answer).collect() })
    }

    /// Returns the first view whose checkpoint satisfies `condition`, or the newest after [`CHECKPOINT_TIMEOUT`].
    pub(crate) async fn wait_for_checkpoint(
        &self,
        condition: impl Fn(&Checkpoint) -> bool,
    ) -> Result<Arc<LedgerView>, ApiError> {
        self.ledger.get_current_view().ok_or(ErrorCode::Unavailable)?;
        let view = self.ledger.wait_for_view(|view| condition(view.get_checkpoint()));
        let view = run_with_timeout(&self.context, CHECKPOINT_TIMEOUT, view).await;
        Ok(view.or_else(|| self.ledger.get_current_view()).ok_or(ErrorCode::Unavailable)?)
    }

    /// Loads the frontier and the paths of `positions`, in the tree of `note_count` notes.
    async fn load_tiles(&self, positions: impl IntoIterator<Item = u64>, note_count: u64) -> Result<TileSet, ApiError> {
        self.load_tile_set(list_tiles(positions, note_count)).await
    }

    async fn load_tile_set(&self, tile_ids: BTreeSet<TileId>) -> Result<TileSet, ApiError> {
        let load_tile = |tile| async move {
            let load = async {
                let nodes = self.answer_query(GetTile(tile)).await?;
                Ok(self.run_computation(|| HashedTile::new(nodes)).await)
            };
            Ok::<_, ApiError>((tile, self.reads.tiles.get_or_load(tile, load).await?))
        };
        Ok(run_loads(tile_ids.into_iter().map(load_tile)).await?.into_iter().collect())
    }

    async fn run_computation<T: Send + 'static>(&self, compute: impl FnOnce() -> T + Send + 'static) -> T {
        // The thread holds the permit, because it continues when its request is cancelled.
        let permit = self.reads.thread_permits.clone().acquire_owned().await;
        run_blocking(&self.context, move || (compute(), permit).0).await
    }
}
