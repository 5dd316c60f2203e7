//! The part of the banks' API that a host follows, on a ledger that the test changes.

use std::{ops::Range, sync::Arc, time::Duration};

use axum::{
    Router,
    extract::{Request, State},
    http::StatusCode,
};
use septet_api::{
    WalletQuery, encode_response, endpoint,
    reads::{ContextAnswer, ReadRequest, ReadResponse},
};
use septet_crypto::{
    FieldElement, FreezeChange, FreezeTree, NoteCommitment, NoteFrontier, TILE_HEIGHT, TILE_LEVEL_COUNT, TILE_WIDTH,
};
use septet_fixtures::{certify_checkpoint, derive_element};
use septet_ledger::{
    Anchor, CertifiedCheckpoint, Checkpoint, Genesis,
    view::{
        GetFreezeExcerpt, GetFreezeUpdate, GetTile, LedgerStatus, ListFreezeChanges, ProvingParameters,
        PublicParameters,
    },
};
use septet_oblivious::get_time_ms;
use tokio::{sync::watch, time::timeout};

#[derive(Clone)]
pub struct MockLedger {
    pub status: LedgerStatus,
    pub levels: [Vec<FieldElement>; TILE_LEVEL_COUNT],
    frontier: NoteFrontier,
    pub freeze_tree: FreezeTree,
    /// The banks with a lower index lie.
    pub liar_count: usize,
    /// Whether the banks refuse all requests for tiles.
    pub withholds_tiles: bool,
    /// Whether they refuse all requests for shards of the freeze list.
    pub withholds_shards: bool,
    /// How long the banks wait for the checkpoint that a context read asks for.
    pub poll_timeout: Duration,
}

pub fn derive_leaf(seed: u64) -> NoteCommitment {
    NoteCommitment(derive_element("test/leaf", seed))
}

impl MockLedger {
    pub fn new(genesis: &Genesis) -> Self {
        let approval_keys = septet_crypto::BankId::ALL
            .map(|bank| septet_fixtures::derive_signing_key("approval", bank).get_public_key());
        let parameters = PublicParameters {
            escrow_key: None,
            circuits: Vec::new(),
            approval_keys,
            key_state_hash: Default::default(),
        };
        let (frontier, freeze_tree) = (NoteFrontier::default(), FreezeTree::restore(0, []).unwrap());
        let checkpoint = Checkpoint {
            ledger_id: genesis.get_ledger_id(),
            height: septet_ledger::Height(0),
            committee_epoch: Default::default(),
            time_ms: get_time_ms(),
            previous_hash: Default::default(),
            entry_count: 0,
            ledger_root: Default::default(),
            history_root: Default::default(),
            anchor: Anchor { time_ms: 0, root: frontier.compute_root(), note_count: 0 },
            note_count: 0,
            freeze_root: freeze_tree.root(),
            parameters_hash: parameters.compute_hash(),
        };
        let status = LedgerStatus { certified_checkpoint: certify_checkpoint(checkpoint), parameters };
        let (levels, poll_timeout) = (Default::default(), Duration::from_millis(100));
        Self {
            status,
            levels,
            frontier,
            freeze_tree,
            liar_count: 2,
            withholds_tiles: false,
            withholds_shards: false,
            poll_timeout,
        }
    }

    pub fn get_checkpoint(&self) -> Checkpoint {
        self.status.certified_checkpoint.checkpoint
    }

    /// Certifies a block with the leaves of `seeds`, and with `changes`.
    pub fn append_block(&mut self, seeds: Range<u64>, changes: &[FreezeChange]) {
        for completed in self.frontier.append(&Vec::from_iter(seeds.map(derive_leaf))) {
            self.levels[usize::from(completed.tile_level)].extend(completed.nodes);
        }
        self.freeze_tree.apply(changes);
        let (previous, note_count) = (self.get_checkpoint(), self.frontier.note_count());
        let time_ms = get_time_ms().max(previous.time_ms + 1);
        let anchor = Anchor { time_ms, root: self.frontier.compute_root(), note_count };
        let (entry_count, freeze_root) = (note_count / 2, self.freeze_tree.root());
        let checkpoint = Checkpoint { time_ms, anchor, entry_count, note_count, freeze_root, ..previous };
        self.status.certified_checkpoint = certify_checkpoint(checkpoint);
    }

    /// Bank 0 forges a checkpoint of the future, and each liar alters its tiles and parameters, and omits a frozen account.
    fn answer_request(&self, bank_index: usize, path: &str) -> Option<Vec<u8>> {
        let is_liar = bank_index < self.liar_count;
        Some(if path == endpoint::READS.path {
            let mut certified_checkpoint: CertifiedCheckpoint = self.status.certified_checkpoint.clone();
            certified_checkpoint.checkpoint.time_ms += if is_liar && bank_index == 0 { 1 << 30 } else { 0 };
            let parameters = Some(self.status.parameters.clone());
            let context =
                Some(ContextAnswer { certified_checkpoint, parameters, frontier_nodes: Vec::new(), paths: Vec::new() });
            encode_response(&ReadResponse { context, tables: Vec::new() })
        } else if path == endpoint::STATUS.path {
            encode_response(&self.status)
        } else if path.starts_with(endpoint::PARAMETERS.get_prefix()) {
            let mut public = self.status.parameters.clone();
            public.approval_keys.rotate_left(usize::from(is_liar));
            encode_response(&ProvingParameters { public, months: None })
        } else if path == endpoint::DIRECTORY.path {
            encode_response(&None::<()>)
        } else if path.starts_with(endpoint::TILE.get_prefix()) && !self.withholds_tiles {
            let GetTile(tile) = GetTile::from_path(path).ok()?;
            assert!(usize::from(tile.level) * TILE_HEIGHT < 21);
            let mut nodes = self.levels[usize::from(tile.level)]
                .get(tile.index as usize * TILE_WIDTH..)?
                .get(..tile.width.into())?
                .to_vec();
            nodes[0] = if is_liar { 1.into() } else { nodes[0] };
            encode_response(&nodes)
        } else if path.starts_with(endpoint::FREEZE_CHANGES.get_prefix()) {
            let mut update = self.freeze_tree.get_update(GetFreezeUpdate::from_path(path).ok()?.since_version);
            update.changes.iter_mut().filter(|_| is_liar).for_each(|changes| _ = changes.pop());
            encode_response(&update)
        } else if path.starts_with(endpoint::FREEZE_LOG.get_prefix()) {
            let mut changes = self.freeze_tree.list_changes(ListFreezeChanges::from_path(path).ok()?.since_version);
            changes.iter_mut().filter(|_| is_liar).for_each(|changes| _ = changes.pop());
            encode_response(&changes)
        } else if path.starts_with(endpoint::FREEZE_SHARDS.get_prefix()) && !self.withholds_shards {
            let query = GetFreezeExcerpt::from_path(path).ok()?;
            let mut excerpt = self.freeze_tree.get_excerpt(query.first_shard.into(), query.shard_count.into());
            excerpt.shards.iter_mut().filter(|_| is_liar).for_each(|slots| _ = slots.pop());
            encode_response(&excerpt)
        } else {
            return None;
        })
    }
}

pub fn create_bank_router(bank_index: usize, ledger: Arc<watch::Sender<MockLedger>>) -> Router {
    let answer_request = async move |State(ledger): State<Arc<watch::Sender<MockLedger>>>, request: Request| {
        let (head, body) = request.into_parts();
        if head.uri.path() == endpoint::READS.path {
            let body = axum::body::to_bytes(body, usize::MAX).await.map_err(|_| StatusCode::BAD_REQUEST)?;
            let read = ReadRequest::from_bytes(&body).unwrap().context.ok_or(StatusCode::NOT_FOUND)?;
            let poll_timeout = ledger.borrow().poll_timeout;
            let mut receiver = ledger.subscribe();
            let _ =
                timeout(poll_timeout, receiver.wait_for(|ledger| read.is_satisfied_by(&ledger.get_checkpoint()))).await;
        }
        ledger.borrow().answer_request(bank_index, head.uri.path()).ok_or(StatusCode::NOT_FOUND)
    };
    Router::new().fallback(answer_request).with_state(ledger)
}
