//! Immutable parts of the ledger, which a worker fetches from its validator once for all wallets.

use std::{num::NonZeroUsize, sync::Arc};

use lru::LruCache;
use metrics::{Counter, counter};
use parking_lot::Mutex;
use septet_api::ApiError;
use septet_crypto::{TILE_WIDTH, TileId};
use tokio::sync::OnceCell;

/// A tile at the end of the tree is replaced with every block, so those tiles must not evict the full ones.
const MAX_PARTIAL_TILES: NonZeroUsize = NonZeroUsize::new(256).unwrap();

type Cells<T> = Mutex<LruCache<TileId, Arc<OnceCell<Arc<T>>>>>;

pub struct TileCache<T> {
    full_tiles: Cells<T>,
    partial_tiles: Cells<T>,
    miss_counter: Counter,
}

impl<T> TileCache<T> {
    pub fn new(name: &'static str, capacity: NonZeroUsize) -> Self {
        Self {
            full_tiles: Mutex::new(LruCache::sparse(capacity)),
            partial_tiles: Mutex::new(LruCache::new(MAX_PARTIAL_TILES)),
            miss_counter: counter!("septet_worker_read_cache_misses_total", "cache" => name),
        }
    }

    pub fn set_capacity(&self, capacity: NonZeroUsize) {
        self.full_tiles.lock().resize(capacity);
    }

    /// Returns the value of `tile`. Concurrent callers share one `load`, and a failure is not cached.
    pub async fn get_or_load(
        &self,
        tile: TileId,
        load: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<Arc<T>, ApiError> {
        let cells = if usize::from(tile.width) == TILE_WIDTH { &self.full_tiles } else { &self.partial_tiles };
        let cell = cells.lock().get_or_insert(tile, Arc::default).clone();
        let load_value = || async {
            self.miss_counter.increment(1);
            load.await.map(Arc::new)
        };
        cell.get_or_try_init(load_value).await.cloned()
    }
}
