//! The certified ledger data that a host serves. Nothing of it is secret or irreplaceable, and all of it is verified.

mod banks;
mod follower;
mod freeze;
mod public_notes;
mod tile_files;
mod tiles;

use std::{
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use septet_crypto::{FREEZE_SHARD_COUNT, FieldElement, FreezeExcerpt, FreezeRoot, FreezeTree, FreezeUpdate};
use septet_ledger::{Checkpoint, NetworkFile, view::ProvingParameters};
use septet_mailbox::{
    ContextResponse, GetContext, GetFreezeChanges, GetFreezeShards, GetParameters, GetTile, MAX_SERVED_BYTES, Refusal,
    RefusalCode,
};
use tokio::{sync::watch, time::timeout};

use self::{
    banks::Banks,
    public_notes::PublicNoteIndex,
    tiles::{TileCache, TreeEdge},
};

/// How long a request waits for an anchor that the host does not have yet.
const ANCHOR_TIMEOUT: Duration = Duration::from_millis(1_500);
/// This many changes of the freeze list fit a response of 256 KiB.
const MAX_SERVED_CHANGES: usize = 5_000;
/// A host without a new checkpoint for this long is not ready.
const MAX_VIEW_AGE: Duration = Duration::from_secs(15);

/// The ledger at one certified checkpoint.
struct View {
    context: ContextResponse,
    edge: TreeEdge,
    /// The checkpoint's parameters come first. Earlier ones serve wallets whose context is a moment old.
    parameter_sets: Vec<Arc<ProvingParameters>>,
    /// Likewise.
    freeze_trees: Vec<Arc<FreezeTree>>,
    arrival_time: Instant,
}

impl View {
    fn get_checkpoint(&self) -> &Checkpoint {
        &self.context.certified_checkpoint.checkpoint
    }
}

pub struct Ledger {
    pub banks: Banks,
    view: watch::Sender<Option<Arc<View>>>,
    tiles: Arc<TileCache>,
    public_notes: watch::Sender<PublicNoteIndex>,
}

impl Ledger {
    /// Keeps up to `max_leaf_bytes` of the note tree's leaves, and all higher tiles, in `tile_directory`.
    pub fn open(network: NetworkFile, tile_directory: &Path, max_leaf_bytes: u64) -> Result<Self> {
        let tiles = TileCache::open(tile_directory, max_leaf_bytes)?.into();
        Ok(Self {
            banks: Banks::new(network)?,
            view: watch::Sender::default(),
            tiles,
            public_notes: watch::Sender::default(),
        })
    }

    fn get_view(&self) -> Option<Arc<View>> {
        self.view.borrow().clone()
    }

    /// Returns the time of the newest verified checkpoint, or 0.
    pub fn get_certified_time_ms(&self) -> u64 {
        self.get_view().map_or(0, |view| view.get_checkpoint().time_ms)
    }

    /// Returns why the host's ledger data is outdated, if it is.
    pub fn find_problem(&self) -> Option<String> {
        let is_recent = self.get_view().is_some_and(|view| view.arrival_time.elapsed() < MAX_VIEW_AGE);
        (!is_recent).then(|| format!("no bank has sent a new certified checkpoint within {MAX_VIEW_AGE:?}"))
    }

    /// Returns the result of `select` for the first view for which it has one, within [`ANCHOR_TIMEOUT`].
    async fn wait_for_view<T>(&self, name: &str, select: impl Fn(&Arc<View>) -> Option<T>) -> Result<T, Refusal> {
        let (mut receiver, mut result) = (self.view.subscribe(), None);
        let has_result = |view: &Option<Arc<View>>| {
            result = view.as_ref().and_then(&select);
            result.is_some()
        };
        let _ = timeout(ANCHOR_TIMEOUT, receiver.wait_for(has_result)).await;
        result.ok_or_else(|| {
            Refusal::new(RefusalCode::UnknownState, format!("the host does not have the requested {name}"))
        })
    }

    pub async fn get_context(&self, request: GetContext) -> Result<ContextResponse, Refusal> {
        let select = |view: &Arc<View>| (view.edge.note_count >= request.min_note_count).then(|| view.clone());
        let view = self.wait_for_view("anchor", select).await.ok().or_else(|| self.get_view());
        let view =
            view.ok_or_else(|| Refusal::new(RefusalCode::Unavailable, "the host has no certified checkpoint yet"))?;
        Ok(view.context.clone())
    }

    pub async fn get_parameters(&self, GetParameters(hash): GetParameters) -> Result<ProvingParameters, Refusal> {
        let select = |view: &Arc<View>| view.parameter_sets.iter().find(|set| set.compute_hash() == hash).cloned();
        self.wait_for_view("parameters", select).await.map(Arc::unwrap_or_clone)
    }

    pub async fn get_tile(&self, request: GetTile) -> Result<Vec<FieldElement>, Refusal> {
        let nodes = request.list_nodes();
        let nodes = nodes.ok_or_else(|| {
            Refusal::new(RefusalCode::MalformedRequest, format!("{request:?} is not within its tree"))
        })?;
        let select = |view: &Arc<View>| (view.edge.note_count >= request.note_count).then(|| view.clone());
        let view = self.wait_for_view("anchor", select).await?;
        self.tiles.read_nodes(&self.banks, &view.edge, &nodes).await
    }

    async fn find_freeze_tree(&self, root: FreezeRoot) -> Result<Arc<FreezeTree>, Refusal> {
        self.wait_for_view("freeze root", |view| view.freeze_trees.iter().find(|tree| tree.root() == root).cloned())
            .await
    }

    pub async fn get_freeze_changes(&self, request: GetFreezeChanges) -> Result<FreezeUpdate, Refusal> {
        let mut update = self.find_freeze_tree(request.root).await?.get_update(request.since_version);
        update.changes.take_if(|changes| changes.len() > MAX_SERVED_CHANGES);
        Ok(update)
    }

    pub async fn get_freeze_shards(&self, request: GetFreezeShards) -> Result<FreezeExcerpt, Refusal> {
        let tree = self.find_freeze_tree(request.root).await?;
        let excerpt = tree.get_excerpt(request.first_shard.into(), FREEZE_SHARD_COUNT.min(request.shard_count.into()));
        let size = borsh::object_length(&excerpt.shards).unwrap_or(usize::MAX);
        if size > MAX_SERVED_BYTES {
            return Err(Refusal::new(
                RefusalCode::TooLarge,
                format!("the shards have {size} bytes, expected at most {MAX_SERVED_BYTES}"),
            ));
        }
        Ok(excerpt)
    }
}
