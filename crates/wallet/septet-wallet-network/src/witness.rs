//! The ledger's values for one proof: the anchor, the paths, the freeze witness and the month's key.

use crate::records::Key;
use crate::{Network, NetworkError, Result};
use septet_account::Witness;
use septet_crypto::{NotePath, PartialNoteTree, TILE_HEIGHT, list_path_nodes};
use septet_mailbox::{Context, GetTile};
use septet_mailbox_client::MailboxClient;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// A proof uses a context that arrived at most this long ago. An older anchor would mark the operation.
const MAX_PROOF_CONTEXT_AGE: Duration = Duration::from_millis(300);
/// The same, for the reads that no bank can compare with an operation.
pub(crate) const MAX_READ_CONTEXT_AGE: Duration = Duration::from_secs(2);
/// The pause before the next request, after a server has answered without waiting for a newer anchor.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The number of leaves under a node of a tile of level 1.
pub(crate) const SUBTREE_SIZE: u64 = 1 << (2 * TILE_HEIGHT);
/// The same for a tile of level 5, which hides a path among four times as many.
pub(crate) const WIDE_SUBTREE_SIZE: u64 = 4 * SUBTREE_SIZE;
/// How long a wallet waits for a subtree that the ledger was about to fill.
const SUBTREE_TIMEOUT: Duration = Duration::from_millis(1_200);
/// The number of paths that one round of requests completes.
const MAX_CONCURRENT_PATHS: usize = 32;

struct CachedContext {
    context: Context,
    /// When two hosts or a new certificate last showed that the anchor is recent. One host's newer anchor keeps it.
    arrival_time: Instant,
    restart_time_ms: u64,
}

/// The wallet's latest context. It is locked during a fetch, so that concurrent requests share one.
#[derive(Default)]
pub(crate) struct ContextCache(tokio::sync::Mutex<Option<CachedContext>>);

/// The notes that an anchor must have.
#[derive(Clone, Copy)]
pub(crate) enum NoteCount {
    /// A count that would show a server one of the wallet's notes.
    Secret(u64),
    /// The count of a checkpoint that has just been made.
    Public(u64),
}

impl Network {
    /// Returns a context that arrived within `max_age`, once its anchor has `note_count` notes.
    pub(crate) async fn wait_for_context(&self, note_count: NoteCount, max_age: Duration) -> Result<Context> {
        let (required_count, mut named_count) = match note_count {
            NoteCount::Secret(count) => (count, 0),
            NoteCount::Public(count) => (count, count),
        };
        let (start, get_count) = (Instant::now(), |context: &Context| context.get_checkpoint().anchor.note_count);
        loop {
            let mut cache = self.state.context_cache.0.lock().await;
            let is_valid = |cached: &&mut CachedContext| {
                cached.arrival_time + max_age >= start && cached.restart_time_ms == self.get_restart_time_ms()
            };
            let valid = cache.as_mut().filter(is_valid);
            if let Some(cached) = valid.as_ref().filter(|cached| get_count(&cached.context) >= required_count) {
                return Ok(cached.context.clone());
            }
            if start.elapsed() > self.shared.get_timeout() {
                return Err(NetworkError::from_unavailable(
                    "no host or bank has a recent anchor with the wallet's notes",
                ));
            }
            let is_public = matches!(note_count, NoteCount::Public(_));
            let context = self.shared.fetch_context(named_count, is_public || valid.is_some()).await?;
            let (arrival_time, restart_time_ms, count) =
                (Instant::now(), self.get_restart_time_ms(), get_count(&context));
            match valid.filter(is_valid) {
                Some(cached) if count <= get_count(&cached.context) => {}
                Some(cached) if !is_public => cached.context = context.clone(),
                _ => *cache = Some(CachedContext { context: context.clone(), arrival_time, restart_time_ms }),
            }
            drop(cache);
            if count >= required_count {
                return Ok(context);
            } else if count < named_count {
                sleep(POLL_INTERVAL).await;
            }
            named_count = named_count.max(count + 1);
        }
    }

    /// Returns a context with `note_count` notes. A ledger that fills subtrees quickly must also have filled the last of
    /// them, so that one tile gives a new leaf all its lowest nodes. `to_count` tells whether servers may see the count.
    pub(crate) async fn wait_for_subtree(&self, to_count: fn(u64) -> NoteCount, note_count: u64) -> Result<Context> {
        let is_filled = |&size: &u64| self.shared.state.ledger_data.fills_subtree(note_count, size);
        if let Some(size) = [WIDE_SUBTREE_SIZE, SUBTREE_SIZE].into_iter().find(is_filled) {
            let wait = self.wait_for_context(to_count(note_count.next_multiple_of(size)), MAX_READ_CONTEXT_AGE);
            if let Ok(result) = timeout(SUBTREE_TIMEOUT, wait).await {
                return result;
            }
        }
        self.wait_for_context(to_count(note_count), MAX_READ_CONTEXT_AGE).await
    }

    pub(crate) async fn fetch_witness(&self, positions: &[u64], is_sweep: bool) -> Result<Witness> {
        // A payment that follows its own `prefetch_witness` keeps that connection.
        self.shared.shuffle_relays(MAX_PROOF_CONTEXT_AGE);
        let note_count = positions.iter().max().map_or(0, |position| position + 1);
        let context = self.wait_for_context(NoteCount::Secret(note_count), MAX_PROOF_CONTEXT_AGE).await?;
        let fetch_view = async { Ok(if is_sweep { None } else { Some(self.update_freeze_view(&context).await?) }) };
        let (parameters, paths, view) = tokio::try_join!(
            self.shared.fetch_parameters(&context),
            self.fetch_private_paths(&context, positions),
            fetch_view
        )?;
        let (anchor, circuit_version) =
            (context.get_checkpoint().anchor, parameters.select_circuit(is_sweep)?.circuit_version);
        let month_key = parameters.value.find_month_key(anchor.time_ms);
        let (month, &month_key) =
            month_key.ok_or_else(|| NetworkError::from_unavailable("the ledger has no monthly key yet"))?;
        let anchor_expiry_ms = anchor.time_ms + self.shared.get_committees().get_genesis().anchor_lifetime_ms;
        let freeze_version = view.as_ref().map(|view| view.version);
        let result_keys = self.shared.get_committees().get_newest().list_result_keys();
        let freeze_witness = view.as_ref().and_then(|view| view.witness.clone());
        let seized = view.as_ref().and_then(|view| view.held).map(|held| held.seized).unwrap_or_default();
        Ok(Witness {
            circuit_version,
            anchor,
            anchor_expiry_ms,
            month,
            month_key,
            paths,
            freeze_witness,
            freeze_version,
            seized,
            result_keys,
        })
    }

    /// Fetches the parts of a witness that depend on no note, which shows whether the ledger is reachable.
    ///
    /// It uses no earlier context, which could precede a freeze that the caller already knows of. Each sync
    /// and each payment starts with it, so it also draws their relay.
    pub async fn prefetch_witness(&self) -> Result<()> {
        self.shared.shuffle_relays(Duration::ZERO);
        let context = self.wait_for_context(NoteCount::Secret(0), Duration::ZERO).await?;
        tokio::try_join!(self.shared.fetch_parameters(&context), self.update_freeze_view(&context)).map(drop)
    }

    /// Runs `read`, which asks the banks for a part of a witness that differs between wallets: the paths of
    /// `positions`, or the freeze list.
    pub(crate) async fn record_witness_read<T>(&self, positions: &[u64], read: impl Future<Output = T>) -> T {
        let record_read = || {
            let last_read = &mut *self.state.witness_read.lock();
            let mut read_positions = last_read.take().map(|(_, positions)| positions).unwrap_or_default();
            read_positions.extend(positions);
            *last_read = Some((Instant::now(), read_positions));
        };
        // A host's answer can cancel the read after the banks have seen it.
        record_read();
        let result = read.await;
        record_read();
        result
    }

    /// Returns the time of the last read of paths or of the freeze list at the banks since the previous call, and the
    /// positions of all those paths.
    ///
    /// The core needs it as [`septet_account::Input::RecordWitnessRead`] before any witness.
    pub fn take_witness_read(&self) -> Option<(Instant, Vec<u64>)> {
        self.state.witness_read.lock().take()
    }

    /// Returns the nodes in the paths of `positions`, by private reads. A read that `is_routine` causes no delay.
    async fn fetch_nodes_from_banks(
        &self,
        context: &Context,
        positions: &[u64],
        is_routine: bool,
    ) -> Result<PartialNoteTree> {
        if positions.is_empty() {
            return Ok(PartialNoteTree::default());
        }
        let (banks, anchor) = (self.shared.create_bank_session(), context.get_checkpoint().anchor);
        let read = Box::pin(banks.fetch_note_paths(&anchor, context.get_frontier(), positions));
        if is_routine { read.await } else { self.record_witness_read(positions, read).await }
    }

    fn get_path_nodes(&self, position: u64) -> PartialNoteTree {
        self.lock_records().get_value(&Key::Path(position)).unwrap_or_default()
    }

    /// Keeps the verified `nodes` that belong to the path of `position` among `note_count` notes.
    pub(crate) fn store_path(&self, position: u64, nodes: &PartialNoteTree, note_count: u64) {
        let mut known_nodes = self.get_path_nodes(position);
        let path = list_path_nodes(position, note_count);
        known_nodes.extend(path.filter_map(|node| Some((node, nodes.get_node(node)?))));
        self.lock_records().set_value(Key::Path(position), &known_nodes);
    }

    /// Like [`Self::fetch_paths`], but takes any missing lowest nodes from the banks, by a private read.
    ///
    /// A host would learn the 32 operations of their tile, and link them to the notice or the operation that follows.
    async fn fetch_private_paths(&self, context: &Context, positions: &[u64]) -> Result<Vec<NotePath>> {
        let anchor = context.get_checkpoint().anchor;
        let lacks_lowest_nodes = |&position: &u64| {
            GetTile::for_path(context, &self.get_path_nodes(position), position).is_some_and(|tile| tile.level == 0)
        };
        let missing = Vec::from_iter(BTreeSet::from_iter(positions.iter().copied().filter(lacks_lowest_nodes)));
        // On a slow ledger nearly every payer completes the path that it has kept, so this read marks no payment.
        let has_nodes =
            |&position: &u64| self.lock_records().get_value::<PartialNoteTree>(&Key::Path(position)).is_some();
        let is_routine = self.shared.state.ledger_data.is_ledger_slow() && missing.iter().all(has_nodes);
        let nodes = self.fetch_nodes_from_banks(context, &missing, is_routine).await?;
        missing.iter().for_each(|&position| self.store_path(position, &nodes, anchor.note_count));
        self.fetch_paths(context, positions).await
    }

    /// Returns the paths of `positions`, which are under the anchor of `context`.
    async fn fetch_paths(&self, context: &Context, positions: &[u64]) -> Result<Vec<NotePath>> {
        let anchor = context.get_checkpoint().anchor;
        let known_nodes = Vec::from_iter(positions.iter().map(|&position| (position, self.get_path_nodes(position))));
        let ask_hosts = async |hosts: MailboxClient| {
            Ok(hosts.with_shared_tiles(self.state.tiles.clone()).fetch_witnesses(context, &known_nodes).await?)
        };
        let ask_banks = async {
            let compute_witness =
                |(position, nodes): &(u64, PartialNoteTree)| context.compute_leaf_witness(nodes, *position);
            let missing = known_nodes.iter().filter(|known| compute_witness(known).is_none());
            let missing = Vec::from_iter(BTreeSet::from_iter(missing.map(|(position, _)| *position)));
            let nodes = self.fetch_nodes_from_banks(context, &missing, false).await?;
            let complete_witness =
                |known| compute_witness(known).or_else(|| context.compute_leaf_witness(&nodes, known.0));
            let witnesses = known_nodes.iter().map(complete_witness).collect::<Option<Vec<_>>>();
            witnesses.ok_or_else(|| NetworkError::from_unavailable("the banks have sent an incomplete path"))
        };
        let witnesses = self.shared.read_with_fallback(Duration::ZERO, ask_hosts, ask_banks).await?;
        witnesses.iter().for_each(|witness| self.store_path(witness.path.position, &witness.nodes, anchor.note_count));
        Ok(witnesses.into_iter().map(|witness| witness.path).collect())
    }

    /// Fetches the lowest nodes in the paths of `positions`, and forgets the paths of earlier positions that
    /// `kept_positions` lacks.
    ///
    /// A later payment then needs no read at the banks. Hosts learn each position to within 32 operations.
    pub async fn complete_paths(&self, positions: &[u64], kept_positions: &[u64]) -> Result<()> {
        let kept = BTreeSet::from_iter(kept_positions.iter().copied());
        let Some(&last_position) = kept.last() else { return Ok(()) };
        let is_obsolete =
            |key: &Key| matches!(key, Key::Path(other) if *other < last_position && !kept.contains(other));
        self.lock_records().delete_values(is_obsolete);
        let has_subtree = |position: u64| {
            let (nodes, end) = (self.get_path_nodes(position), (position + 1).next_multiple_of(SUBTREE_SIZE));
            let mut lowest_nodes = list_path_nodes(position, end).filter(|node| usize::from(node.0) < TILE_HEIGHT);
            lowest_nodes.all(|node| nodes.get_node(node).is_some())
        };
        let incomplete = Vec::from_iter(positions.iter().copied().filter(|&position| !has_subtree(position)));
        let Some(last_position) = incomplete.iter().max().filter(|_| self.shared.get_hosts().is_ok()) else {
            return Ok(());
        };
        let context = self.wait_for_subtree(NoteCount::Secret, last_position + 1).await?;
        for positions in incomplete.chunks(MAX_CONCURRENT_PATHS) {
            self.read_consistently(|| self.fetch_paths(&context, positions)).await?;
        }
        Ok(())
    }
}
