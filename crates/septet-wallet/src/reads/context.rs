//! The one round trip with which every payment and every sync begins.

use super::notes::{create_tree, verify_path};
use super::{Selection, combine_tables, decode_row, split_selections};
use crate::banks::reject_response;
use crate::{Banks, Result};
use septet_api::ClientError;
use septet_api::reads::{
    ContextAnswer, ContextRead, ReadResponse, SHARE_COUNT, Table, WINDOW_SIZE, combine_results, get_window,
    list_common_nodes, list_frontier_nodes, split_selection,
};
use septet_crypto::{FreezeRoot, FreezeUpdate, PartialNoteTree, TREE_ARITY};
use septet_ledger::Height;
use septet_ledger::view::{LedgerStatus, PublicParameters};
use std::time::Duration;

/// What a wallet knows of the ledger. Banks learn the window of `path_note_count`, which implies the rest.
#[derive(Clone, Debug, Default)]
pub struct ContextQuery {
    /// The size of the tree in which the wallet's paths are complete.
    pub path_note_count: u64,
    /// The lowest acceptable height. Banks do not learn it.
    pub min_height: Height,
    /// Banks wait briefly for an anchor with this many notes. They see it, so it must come from a recent checkpoint.
    pub min_note_count: u64,
    /// The parameters that the wallet has.
    pub parameters: Option<PublicParameters>,
    /// The version and the root of the freeze list that the wallet has.
    pub freeze_list: Option<(u64, FreezeRoot)>,
}

/// The newest state that three banks have.
#[derive(Clone, Debug)]
pub struct Context {
    /// The newest of their certified checkpoints.
    pub status: LedgerStatus,
    /// The nodes that complete the wallet's paths under its anchor, unless that has fewer than `path_note_count` notes.
    pub nodes: Option<PartialNoteTree>,
    /// The changes of the freeze list, if its root has changed.
    pub freeze_update: Option<FreezeUpdate>,
}

impl ContextQuery {
    fn get_last_position(&self) -> u64 {
        self.path_note_count.saturating_sub(1)
    }
}

impl Banks {
    /// Returns the newest state, since one bank could mark a payment with an old anchor.
    ///
    /// It takes a second round trip if the window is still growing and the banks' anchors differ.
    pub async fn fetch_context(&self, query: &ContextQuery) -> Result<Context> {
        let (position, (since_version, known_root)) = (query.get_last_position(), query.freeze_list.unzip());
        let table = Table::FreezeUpdate { since_version: since_version.unwrap_or_default(), known_root };
        let selections = [Selection::for_single_row(table, Duration::ZERO)];
        let split_request = || {
            let mut requests = split_selections(&selections);
            let group_index = (position % WINDOW_SIZE) as usize / TREE_ARITY;
            for (request, share) in
                requests.iter_mut().zip(split_selection(group_index, WINDOW_SIZE as usize / TREE_ARITY))
            {
                request.context = Some(ContextRead {
                    window_index: (position / WINDOW_SIZE) as u32,
                    share,
                    min_note_count: query.min_note_count,
                    parameters_hash: query.parameters.as_ref().map(PublicParameters::compute_hash),
                });
            }
            requests
        };
        let combine = |responses: [ReadResponse; SHARE_COUNT]| {
            let freeze_update = decode_row(&combine_tables(&selections, &responses)?[0].rows[0])?;
            let [Some(first), Some(second), Some(third)] =
                responses.each_ref().map(|response| response.context.as_ref())
            else {
                return Err(reject_response("the context is missing"));
            };
            let (context, has_path) = self.combine_contexts(query, [first, second, third])?;
            Ok((Context { freeze_update, ..context }, has_path))
        };
        let (mut context, has_path) = self.request_shared(Duration::ZERO, split_request, combine).await?;
        if let Some(nodes) = context.nodes.as_mut().filter(|_| !has_path) {
            let anchor = &context.status.certified_checkpoint.checkpoint.anchor;
            let notes = self.fetch_notes(anchor, nodes, &[position]).await?;
            nodes.merge_nodes(notes.nodes);
        }
        Ok(context)
    }

    /// Returns the newest state, and whether its nodes have more than the frontier or need no more.
    fn combine_contexts(
        &self,
        query: &ContextQuery,
        answers: [&ContextAnswer; SHARE_COUNT],
    ) -> Result<(Context, bool), ClientError> {
        let get_checkpoint = |answer: &ContextAnswer| answer.certified_checkpoint.checkpoint;
        let newest = answers.into_iter().max_by_key(|answer| get_checkpoint(answer).height).expect("there are three");
        let parameters = newest.parameters.as_ref().or(query.parameters.as_ref());
        let parameters = parameters.ok_or_else(|| reject_response("the parameters are missing"))?.clone();
        let status = LedgerStatus { certified_checkpoint: newest.certified_checkpoint.clone(), parameters };
        status.verify(self.get_genesis()).map_err(reject_response)?;
        if get_checkpoint(newest).height < query.min_height {
            return Err(reject_response("the checkpoint is outdated"));
        }

        let (anchor, position) = (get_checkpoint(newest).anchor, query.get_last_position());
        let mut nodes = create_tree(list_frontier_nodes(anchor.note_count), &newest.frontier_nodes)?;
        if nodes.get_frontier(anchor.note_count).map(|frontier| frontier.compute_root()) != Some(anchor.root) {
            return Err(reject_response("the frontier does not lead to the certified anchor"));
        }
        let window = get_window(position / WINDOW_SIZE);
        let get_end = |answer: &ContextAnswer| get_checkpoint(answer).anchor.note_count.min(window.end);
        let is_covered = anchor.note_count >= query.path_note_count;
        let has_path = answers.iter().all(|answer| get_end(answer) == get_end(newest));
        if is_covered && has_path && anchor.note_count > 0 {
            nodes.merge_nodes(create_tree(list_common_nodes(&window, anchor.note_count), &newest.common_nodes)?);
            let result = combine_results(answers.map(|answer| answer.path.as_slice()));
            nodes = verify_path(nodes, result, &window, position, &anchor)?;
        }
        Ok((
            Context { status, nodes: is_covered.then_some(nodes), freeze_update: None },
            has_path || anchor.note_count == 0,
        ))
    }
}
