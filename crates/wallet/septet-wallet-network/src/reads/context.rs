//! The round trip that brings a wallet's paths up to the newest anchor. Any two banks see the same from every wallet.

use super::list_context_answers;
use super::notes::create_tree;
use crate::banks::reject_response;
use crate::{Banks, NetworkError, Result};
use parking_lot::Mutex;
use septet_api::ClientError;
use septet_api::reads::{
    ContextAnswer, ContextContent, ContextRead, MAX_ANCHOR_LAG_MS, PATH_ROW_COUNT, PathRow, ReadRequest, ReadResponse,
    SHARE_COUNT, combine_results, list_frontier_nodes, split_selection,
};
use septet_crypto::PartialNoteTree;
use septet_ledger::{CertifiedCheckpoint, Checkpoint, Height};
use std::time::{Duration, Instant};

/// What a wallet needs of the newest anchor.
#[derive(Clone, Debug, Default)]
pub struct ContextQuery {
    /// The row of the wallet's newest note. No two banks learn it.
    pub row: PathRow,
    /// The lowest acceptable height. Banks do not learn it.
    pub min_height: Height,
    /// Banks wait briefly for an anchor with this many notes. They see it, so it is 0 in the session of a payment.
    pub min_note_count: u64,
}

/// The newest anchor that three banks have.
#[derive(Clone, Debug)]
pub struct Context {
    /// A checkpoint with that anchor.
    pub certified_checkpoint: CertifiedCheckpoint,
    /// The anchor's frontier, and the nodes of the row if the table still holds it.
    pub nodes: PartialNoteTree,
}

fn get_checkpoint(answer: &ContextAnswer) -> &Checkpoint {
    &answer.certified_checkpoint.checkpoint
}

/// Returns the result of one bank's share under the anchor with `note_count`, if `answer` has one.
fn find_result(answer: &ContextAnswer, note_count: u64) -> Option<Vec<u8>> {
    let index = answer.paths.iter().position(|(other_count, _)| *other_count == note_count)?;
    Some(answer.paths[..=index].iter().fold(Vec::new(), |sum, (_, result)| combine_results([&sum, result, &[]])))
}

/// Returns whether `checkpoint` serves as well as `newest`. One bank must not mark a payment with an old anchor.
fn is_recent(checkpoint: &Checkpoint, newest: &Checkpoint, min_note_count: u64) -> bool {
    checkpoint.anchor.time_ms.saturating_add(MAX_ANCHOR_LAG_MS) >= newest.anchor.time_ms
        && checkpoint.anchor.note_count >= min_note_count.min(newest.anchor.note_count)
        && (checkpoint.freeze_root, checkpoint.parameters_hash) == (newest.freeze_root, newest.parameters_hash)
}

impl Banks {
    /// Returns the newest anchor under which three banks answer.
    ///
    /// If they have none in common, a second round trip names the newest of their anchors. That depends only on the
    /// banks, not on the row.
    pub async fn fetch_context(&self, query: &ContextQuery) -> Result<Context> {
        let pinned = Mutex::new(None::<Context>);
        let split_request = || {
            let get_count = |context: &Context| context.certified_checkpoint.checkpoint.anchor.note_count;
            let pinned_count = pinned.lock().as_ref().map(get_count);
            split_selection(query.row.get_bit_index(), PATH_ROW_COUNT).map(|share| ReadRequest {
                context: Some(ContextRead {
                    min_note_count: pinned_count.unwrap_or(query.min_note_count),
                    content: ContextContent::Paths { share, is_pinned: pinned_count.is_some() },
                }),
                tables: Vec::new(),
            })
        };
        let combine =
            |responses: [ReadResponse; SHARE_COUNT]| self.combine_contexts(query, &responses, &mut pinned.lock());
        loop {
            if let Some(context) = self.request_shared(Duration::ZERO, split_request, combine).await? {
                return Ok(context);
            }
        }
    }

    /// Returns a context whose anchor has at least `note_count` notes. Banks do not learn that count, which would link
    /// the session to the one from which the wallet has it.
    pub async fn wait_for_context(&self, row: PathRow, min_height: Height, note_count: u64) -> Result<Context> {
        let (mut query, start) = (ContextQuery { row, min_height, ..ContextQuery::default() }, Instant::now());
        loop {
            let context = self.fetch_context(&query).await?;
            let anchor_count = context.certified_checkpoint.checkpoint.anchor.note_count;
            if anchor_count >= note_count {
                return Ok(context);
            }
            self.require_progress(start)?;
            query.min_note_count = anchor_count + 1;
        }
    }

    /// Fails if a wait for the ledger that began at `start` has exceeded the timeout.
    pub fn require_progress(&self, start: Instant) -> Result<()> {
        let has_time = start.elapsed() <= self.get_timeout();
        if has_time { Ok(()) } else { Err(NetworkError::Unavailable("the ledger does not advance".to_owned())) }
    }

    /// Returns `None` after it has set `pinned` for the first time. Later calls replace it, for the next attempt.
    fn combine_contexts(
        &self,
        query: &ContextQuery,
        responses: &[ReadResponse; SHARE_COUNT],
        pinned: &mut Option<Context>,
    ) -> Result<Option<Context>, ClientError> {
        let answers = list_context_answers(responses, query.min_height)?;
        let find_results = |checkpoint: &Checkpoint| {
            let [first, second, third] = answers.map(|answer| find_result(answer, checkpoint.anchor.note_count));
            Some(combine_results([&first?, &second?, &third?]))
        };
        let (mut context, result) = if let Some(context) = pinned {
            let context = std::mem::replace(context, self.verify_frontier(answers[0])?);
            let result = find_results(&context.certified_checkpoint.checkpoint);
            (context, result.ok_or_else(|| reject_response("the paths under the named anchor are missing"))?)
        } else {
            // A claim of a newer checkpoint needs no proof unless the wallet acts on it.
            let is_usable = |answer: &&ContextAnswer| {
                is_recent(get_checkpoint(answer), get_checkpoint(answers[0]), query.min_note_count)
            };
            let mut candidates = answers.into_iter().filter(is_usable);
            let Some((answer, result)) =
                candidates.find_map(|answer| Some((answer, find_results(get_checkpoint(answer))?)))
            else {
                *pinned = Some(self.verify_frontier(answers[0])?);
                return Ok(None);
            };
            (self.verify_frontier(answer)?, result)
        };
        let note_count = context.certified_checkpoint.checkpoint.anchor.note_count;
        let nodes = query.row.verify_result(result, context.nodes, note_count);
        context.nodes = nodes.ok_or_else(|| reject_response("a path does not lead to the certified anchor"))?;
        Ok(Some(context))
    }

    /// Returns the checkpoint of `answer` with only its frontier.
    fn verify_frontier(&self, answer: &ContextAnswer) -> Result<Context, ClientError> {
        answer.certified_checkpoint.verify(&self.get_current_committee()).map_err(reject_response)?;
        let anchor = get_checkpoint(answer).anchor;
        let nodes = create_tree(list_frontier_nodes(anchor.note_count), &answer.frontier_nodes)?;
        if nodes.get_frontier(anchor.note_count).map(|frontier| frontier.compute_root()) != Some(anchor.root) {
            return Err(reject_response("the frontier does not lead to the certified anchor"));
        }
        Ok(Context { certified_checkpoint: answer.certified_checkpoint.clone(), nodes })
    }
}
