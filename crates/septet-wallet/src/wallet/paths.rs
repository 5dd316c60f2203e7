//! Merkle paths from tiles: of the wallet's own payment outputs, and of all public notes of its cohort.

use super::Wallet;
use crate::Result;
use crate::banks::reject_response;
use crate::cohort::GROUP_SIZE;
use crate::routing::Subject;
use crate::state::Watch;
use futures::future::try_join_all;
use rayon::prelude::*;
use septet_api::{ApiClient, ClientError};
use septet_crypto::{PartialNoteTree, TREE_ARITY, poseidon::Domain};
use septet_ledger::Anchor;
use septet_ledger::view::{GetTile, LedgerStatus};
use std::time::Duration;

/// Number of notes whose tiles come from one bank and are verified together.
const NOTES_PER_TILE_REQUEST: usize = 32;
/// How long a sync waits for an anchor that covers the cohort's newest note, beyond one failover.
const COHORT_ANCHOR_TIMEOUT: Duration = Duration::from_secs(3);

impl Wallet {
    /// Fetches the paths that the lookups of the account tag call for, starting from the nodes of `tree`.
    ///
    /// It waits for an anchor over the cohort's newest note, whoever owns it. On a stalled ledger that path stays due.
    pub(super) async fn sync_cohort_paths(&mut self, status: &LedgerStatus, tree: PartialNoteTree) -> Result<()> {
        let note_count = self.state.cohort.unfetched_positions.last_key_value().map_or(0, |(position, _)| position + 1);
        let timeout = COHORT_ANCHOR_TIMEOUT + self.banks.get_failover_delay();
        let anchor = match tokio::time::timeout(timeout, self.wait_for_anchor(status.clone(), note_count)).await {
            Ok(Ok(newer_status)) => newer_status.certified_checkpoint.checkpoint.anchor,
            _ => status.certified_checkpoint.checkpoint.anchor,
        };
        self.fetch_cohort_paths(&anchor, tree).await
    }

    /// Adds the paths of the public notes among `positions` to the tree from which payments are proved.
    ///
    /// An incomplete tile of such a note would name the account, so only the cohort's route completes it.
    pub(super) async fn import_public_paths(&mut self, anchor: &Anchor, positions: &[u64]) -> Result<()> {
        let positions: Vec<_> = positions.iter().copied().filter(|&position| self.is_public_note(position)).collect();
        let tree = &self.state.cohort.note_tree;
        let frontier_tiles = tree.find_missing_tiles(&[], anchor.note_count);
        if !tree.find_missing_tiles(&positions, anchor.note_count).is_subset(&frontier_tiles) {
            let (tag, start) = (self.derive_tag(Watch::Account), self.state.watches[&Watch::Account]);
            self.account.state.cohort.record_lookup(&tag, start.saturating_sub(1), &[]);
            self.fetch_cohort_paths(anchor, PartialNoteTree::default()).await?;
        }
        let nodes = self.state.cohort.note_tree.extract_paths(&positions, anchor.note_count);
        self.account.state.note_tree.merge_nodes(nodes);
        Ok(())
    }

    /// `tree` must not depend on the wallet's notes, because the requests show which tiles it lacks.
    async fn fetch_cohort_paths(&mut self, anchor: &Anchor, tree: PartialNoteTree) -> Result<()> {
        let positions =
            self.state.cohort.select_positions(anchor.note_count, |position| self.state.notes.contains_key(position));
        let (public_positions, _) = self.partition_notes(anchor.note_count);
        // The next lookup must cover every note whose path is incomplete below the nodes of that lookup's start.
        self.account.state.watches.entry(Watch::Account).and_modify(|start| *start = anchor.note_count.min(*start));
        let mut groups = positions.chunks(GROUP_SIZE).peekable();
        while let Some(group) = groups.next() {
            let known_nodes = tree.extract_paths(group, anchor.note_count);
            let nodes = self.fetch_paths(Subject::Account, known_nodes, anchor, group).await?;
            let cohort = &mut self.account.state.cohort;
            cohort.note_tree.merge_nodes(nodes);
            cohort.note_tree = cohort.note_tree.extract_paths(&public_positions, anchor.note_count);
            if let Some(next_group) = groups.peek() {
                cohort.advance_fetch(next_group[0]);
                self.save_state()?;
            }
        }
        self.account.state.cohort.finish_fetch(anchor.note_count);
        Ok(())
    }

    /// Completes the paths of `positions` in `tree`, with tiles from the banks of `subject`.
    pub(super) async fn fetch_paths(
        &self,
        subject: Subject,
        mut tree: PartialNoteTree,
        anchor: &Anchor,
        positions: &[u64],
    ) -> Result<PartialNoteTree> {
        let banks = self.banks.isolate_connections(subject)?;
        for positions in positions.chunks(NOTES_PER_TILE_REQUEST) {
            if !tree.find_missing_tiles(positions, anchor.note_count).is_empty() {
                let request = |client| {
                    self.fetch_tiles(client, tree.extract_paths(positions, anchor.note_count), anchor, positions)
                };
                let nodes = banks.request_verified(request).await?;
                tree.merge_nodes(nodes);
            }
        }
        Ok(tree)
    }

    /// Completes the paths of `positions` in `tree` from one bank. It returns only nodes that the anchor authenticates.
    async fn fetch_tiles(
        &self,
        client: ApiClient,
        mut tree: PartialNoteTree,
        anchor: &Anchor,
        positions: &[u64],
    ) -> Result<PartialNoteTree, ClientError> {
        let queries: Vec<_> = tree.find_missing_tiles(positions, anchor.note_count).into_iter().map(GetTile).collect();
        let requests: Vec<_> = queries.iter().map(|query| client.send_query(query)).collect();
        for (nodes, GetTile(tile)) in try_join_all(requests).await?.into_iter().zip(&queries) {
            if nodes.len() != usize::from(tile.width) {
                return Err(reject_response(format!("a tile has {} nodes, expected {}", nodes.len(), tile.width)));
            }
            tree.insert_tile(*tile, nodes);
        }
        let paths = tree.compute_paths(positions, anchor.note_count).expect("no tile is missing");
        // Other accounts' paths are verified too, or a retry would show that a false tile affects the wallet's note.
        let is_authentic = paths.par_iter().all(|path| {
            let own_leaf = self.state.notes.get(&path.position).map(|note| note.commit().0);
            let leaf = own_leaf.unwrap_or(path.levels[0][path.position as usize % TREE_ARITY]);
            path.compute_root(Domain::NoteNode, leaf) == Some(anchor.root.0)
        });
        if !is_authentic {
            return Err(reject_response("the tiles do not lead to the certified anchor"));
        }
        Ok(tree.extract_paths(positions, anchor.note_count))
    }
}
