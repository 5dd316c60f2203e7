//! The note tree, as the banks' tiles of 256 nodes.
//!
//! The host verifies the incomplete tile of each level against the anchor, and any full tile against its parent. It
//! therefore needs no history to start, and a stored tile that is damaged or from lost blocks is merely fetched again.

use std::{num::NonZeroUsize, path::Path, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use futures::{StreamExt as _, TryStreamExt as _, future::try_join_all, stream};
use lru::LruCache;
use metrics::counter;
use parking_lot::Mutex;
use rand::seq::SliceRandom as _;
use septet_api::{ApiClient, reads::list_frontier_nodes};
use septet_crypto::{
    BankId, FieldElement, NodeId, PartialNoteTree, TILE_HEIGHT, TILE_LEVEL_COUNT, TILE_WIDTH, TileId, hash_nodes,
};
use septet_ledger::{Anchor, view::GetTile};
use septet_mailbox::{Refusal, RefusalCode};
use tokio::{
    sync::Semaphore,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{banks::Banks, tile_files::TileFiles};

/// About 11 kB each.
const CACHED_TILE_COUNT: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();
/// A host that lags by more leaves skips them, and fetches them when a wallet asks.
const MAX_APPENDED_LEAF_COUNT: u64 = 1 << 18;
const MAX_CONCURRENT_FETCHES: usize = 16;
const MAX_CONCURRENT_READS: usize = 64;
/// A missing tile is requested from one more bank after each such delay.
const HEDGE_DELAY: Duration = Duration::from_millis(300);
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
const WIDTH: u64 = TILE_WIDTH as u64;

/// The nodes of a tile, followed by the complete nodes of the four heights above them.
#[derive(Default)]
struct Tile([Vec<FieldElement>; TILE_HEIGHT + 1]);

impl Tile {
    fn new(nodes: Vec<FieldElement>) -> Arc<Self> {
        let mut tile = Self::default();
        tile.0[0] = nodes;
        for height in 0..TILE_HEIGHT {
            tile.0[height + 1] = hash_nodes(&tile.0[height]);
        }
        tile.into()
    }

    /// Returns the node of the next level that covers the tile, if the tile is full.
    fn get_root(&self) -> Option<FieldElement> {
        self.0[TILE_HEIGHT].first().copied()
    }

    /// Returns a complete node that is within the tile.
    fn get_node(&self, (height, index): NodeId) -> FieldElement {
        let offset = usize::from(height) % TILE_HEIGHT;
        self.0[offset][(index % (WIDTH >> (2 * offset))) as usize]
    }
}

/// Returns the index at `level` of the node above the leaf at `position`.
fn get_node_index(position: u64, level: usize) -> u64 {
    position >> (2 * TILE_HEIGHT * level)
}

/// The last tile of each level, which is never full.
#[derive(Clone, Default)]
pub struct TreeEdge {
    pub note_count: u64,
    tiles: [Arc<Tile>; TILE_LEVEL_COUNT],
}

type FullTile = (usize, u64, Arc<Tile>);

impl TreeEdge {
    pub fn list_frontier_nodes(&self) -> Vec<FieldElement> {
        let nodes = list_frontier_nodes(self.note_count).into_iter();
        nodes.map(|node| self.tiles[usize::from(node.0) / TILE_HEIGHT].get_node(node)).collect()
    }

    fn has_root_of(&self, anchor: Anchor) -> bool {
        let mut tree = PartialNoteTree::default();
        tree.extend(list_frontier_nodes(self.note_count).into_iter().zip(self.list_frontier_nodes()));
        tree.get_frontier(anchor.note_count).is_some_and(|frontier| frontier.compute_root() == anchor.root)
    }

    /// Returns the edge with `leaves`, which start at the first position of the last tile, and the tiles that are full now.
    fn append_leaves(&self, leaves: Vec<FieldElement>) -> (Self, Vec<FullTile>) {
        let mut edge = Self { note_count: self.note_count / WIDTH * WIDTH + leaves.len() as u64, ..self.clone() };
        let (mut nodes, mut full_tiles) = (leaves, Vec::new());
        for level in 0..TILE_LEVEL_COUNT {
            let (chunks, remainder) = nodes.as_chunks::<TILE_WIDTH>();
            edge.tiles[level] = Tile::new(remainder.to_vec());
            if chunks.is_empty() {
                break;
            }
            let tiles = Vec::from_iter(chunks.iter().map(|chunk| Tile::new(chunk.to_vec())));
            let roots = tiles.iter().filter_map(|tile| tile.get_root());
            nodes = self.tiles[level + 1].0[0].iter().copied().chain(roots).collect();
            full_tiles.extend(
                (get_node_index(self.note_count, level + 1)..).zip(tiles).map(|(index, tile)| (level, index, tile)),
            );
        }
        (edge, full_tiles)
    }
}

/// Fetches the nodes that a tile has in the tree of `note_count` notes.
async fn fetch_nodes(client: &ApiClient, level: usize, index: u64, note_count: u64) -> Result<Vec<FieldElement>> {
    let width = (get_node_index(note_count, level) - index * WIDTH).min(WIDTH) as u16;
    if width == 0 {
        return Ok(Vec::new());
    }
    counter!("septet_mailbox_fetched_tiles_total").increment(1);
    let nodes = client.send_query(&GetTile(TileId { level: level as u8, index, width })).await?;
    ensure!(nodes.len() == usize::from(width), "the tile has {} nodes, expected {width}", nodes.len());
    Ok(nodes)
}

pub struct TileCache {
    files: TileFiles,
    /// Full tiles by their roots.
    recent_tiles: Mutex<LruCache<FieldElement, Arc<Tile>>>,
    read_permits: Semaphore,
    fetch_permits: Semaphore,
}

impl TileCache {
    pub fn open(directory: &Path, max_leaf_bytes: u64) -> Result<Self> {
        Ok(Self {
            files: TileFiles::open(directory, max_leaf_bytes)?,
            recent_tiles: LruCache::new(CACHED_TILE_COUNT).into(),
            read_permits: Semaphore::new(MAX_CONCURRENT_READS),
            fetch_permits: Semaphore::new(MAX_CONCURRENT_FETCHES),
        })
    }

    /// Keeps verified tiles of a tree of `note_count` notes. An old tile of leaves must not replace a newer one on disk.
    async fn store_tiles(self: &Arc<Self>, tiles: Vec<FullTile>, note_count: u64) -> Result<()> {
        let cache = self.clone();
        let store_tile = move |(level, index, tile): FullTile| {
            let is_kept = level > 0 || note_count / WIDTH - index <= cache.files.leaf_tile_count;
            if is_kept && cache.files.write_tile(level, index, &tile.0[0]).is_err() {
                counter!("septet_mailbox_tile_write_errors_total").increment(1);
            }
            cache.recent_tiles.lock().put(tile.get_root().expect("the tile is full"), tile);
        };
        Ok(spawn_blocking(move || tiles.into_iter().for_each(store_tile)).await?)
    }

    /// Returns the edge of `anchor`: by appending the bank's new leaves to `previous`, or else from its last tiles.
    pub async fn fetch_edge(
        self: &Arc<Self>,
        client: &ApiClient,
        previous: Option<&TreeEdge>,
        anchor: Anchor,
    ) -> Result<TreeEdge> {
        let (note_count, previous) = (anchor.note_count, previous.cloned().unwrap_or_default());
        if note_count == previous.note_count && previous.has_root_of(anchor) {
            return Ok(previous);
        }
        if (previous.note_count + 1..=previous.note_count + MAX_APPENDED_LEAF_COUNT).contains(&note_count) {
            let requests = stream::iter(previous.note_count / WIDTH..=note_count / WIDTH)
                .map(|index| fetch_nodes(client, 0, index, note_count));
            let leaves = requests.buffered(MAX_CONCURRENT_FETCHES).try_concat().await?;
            let (edge, full_tiles) = spawn_blocking(move || previous.append_leaves(leaves)).await?;
            if edge.has_root_of(anchor) {
                self.store_tiles(full_tiles, note_count).await?;
                return Ok(edge);
            }
        }
        let requests = (0..TILE_LEVEL_COUNT)
            .map(|level| fetch_nodes(client, level, get_node_index(note_count, level + 1), note_count));
        let mut tiles = try_join_all(requests).await?.into_iter().map(Tile::new);
        let edge =
            TreeEdge { note_count, tiles: std::array::from_fn(|_| tiles.next().expect("each level has a tile")) };
        ensure!(edge.has_root_of(anchor), "the tiles do not match the anchor");
        Ok(edge)
    }

    /// Returns the values of complete `nodes`, which ascend in height and lie in the tiles above the first one.
    pub async fn read_nodes(
        self: &Arc<Self>,
        banks: &Banks,
        edge: &TreeEdge,
        nodes: &[NodeId],
    ) -> Result<Vec<FieldElement>, Refusal> {
        let Some(&(min_height, index)) = nodes.first() else { return Ok(Vec::new()) };
        let (position, mut tiles) = (index << (2 * min_height), edge.tiles.clone());
        for level in (usize::from(min_height) / TILE_HEIGHT..TILE_LEVEL_COUNT - 1).rev() {
            let index = get_node_index(position, level + 1);
            if index < get_node_index(edge.note_count, level + 1) {
                let root = tiles[level + 1].get_node(((TILE_HEIGHT * (level + 1)) as u8, index));
                let tile = timeout(FETCH_TIMEOUT, self.load_tile(banks, level, index, root, edge.note_count)).await;
                tiles[level] = tile.ok().and_then(Result::ok).ok_or_else(|| {
                    Refusal::new(RefusalCode::Unavailable, "the host lacks the tile, and no bank has sent it in time")
                })?;
            }
        }
        Ok(nodes.iter().map(|node| tiles[usize::from(node.0) / TILE_HEIGHT].get_node(*node)).collect())
    }

    /// Returns the full tile with `root` from memory, from the disk or from any bank.
    async fn load_tile(
        self: &Arc<Self>,
        banks: &Banks,
        level: usize,
        index: u64,
        root: FieldElement,
        note_count: u64,
    ) -> Result<Arc<Tile>> {
        if let Some(tile) = self.recent_tiles.lock().get(&root) {
            return Ok(tile.clone());
        }
        let (cache, read_permit) = (self.clone(), self.read_permits.acquire().await?);
        let stored = spawn_blocking(move || cache.files.read_tile(level, index).map(Tile::new)).await?;
        drop(read_permit);
        if let Some(tile) = stored.filter(|tile| tile.get_root() == Some(root)) {
            self.recent_tiles.lock().put(root, tile.clone());
            return Ok(tile);
        }
        let _permit = self.fetch_permits.acquire().await?;
        let mut bank_ids = BankId::ALL;
        bank_ids.shuffle(&mut rand::rng());
        let requests = (0..).zip(bank_ids).map(|(rank, bank)| {
            Box::pin(async move {
                sleep(HEDGE_DELAY * rank).await;
                let tile = Tile::new(fetch_nodes(&banks.get_client(bank)?, level, index, note_count).await?);
                ensure!(tile.get_root() == Some(root), "the tile does not match its parent");
                Ok(tile)
            })
        });
        let (tile, _) = futures::future::select_ok(requests).await?;
        self.store_tiles(vec![(level, index, tile.clone())], note_count).await?;
        Ok(tile)
    }
}

#[cfg(test)]
mod tests {
    use septet_ledger::NetworkFile;

    use super::*;

    #[tokio::test]
    async fn serves_the_newest_leaves_from_disk_without_a_bank() {
        let directory = tempfile::tempdir().unwrap();
        let open_cache = || Arc::new(TileCache::open(directory.path(), 2 * 8_192).unwrap());
        let (edge, mut full_tiles) = TreeEdge::default().append_leaves((0..800).map(FieldElement::from).collect());
        // The oldest of the three tiles arrives last, and has the slot of the newest.
        full_tiles.reverse();
        open_cache().store_tiles(full_tiles, edge.note_count).await.unwrap();

        let network = NetworkFile {
            wallet_urls: Default::default(),
            tls_certificates: Default::default(),
            genesis: septet_fixtures::create_genesis(None),
            directory: None,
            committee_changes: Vec::new(),
        };
        let (cache, banks) = (open_cache(), Banks::new(network).unwrap());
        for (position, is_stored) in [(255, false), (256, true), (767, true), (799, true)] {
            let result = cache.read_nodes(&banks, &edge, &[(0, position)]).await.map_err(|refusal| refusal.code);
            assert_eq!(result, if is_stored { Ok(vec![position.into()]) } else { Err(RefusalCode::Unavailable) });
        }
    }
}
