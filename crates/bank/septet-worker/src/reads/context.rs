//! Answers with the newest checkpoint, and with the paths under the newest anchors.

use std::{collections::VecDeque, convert::Infallible, sync::Arc};

use parking_lot::Mutex;
use septet_api::{
    ApiError, ErrorCode,
    reads::{ContextAnswer, ContextContent, ContextRead, MAX_ANCHOR_LAG_MS, RETAINED_NOTE_COUNT, RecentPaths, Share},
};
use septet_ledger::Anchor;
use septet_link::Environment;
use tokio::sync::RwLock;

use crate::Worker;

#[derive(Default)]
pub struct PathService {
    /// The anchors within [`MAX_ANCHOR_LAG_MS`] of the newest, which is first.
    anchors: Mutex<VecDeque<Anchor>>,
    table: Arc<RwLock<RecentPaths>>,
    /// One request extends `table` for all that need the same anchor.
    update_lock: tokio::sync::Mutex<()>,
}

impl PathService {
    /// Returns the distinct note counts of `newest` and of the anchors shortly before it, in descending order.
    fn list_note_counts(&self, newest: &Anchor) -> Vec<u64> {
        let is_recent =
            |anchor: &&Anchor| (anchor.time_ms..=anchor.time_ms + MAX_ANCHOR_LAG_MS).contains(&newest.time_ms);
        let anchors = self.anchors.lock();
        let anchors = [newest].into_iter().chain(anchors.iter().filter(is_recent));
        let mut note_counts: Vec<_> = anchors.map(|anchor| anchor.note_count).collect();
        note_counts.dedup();
        note_counts
    }

    async fn has_tables(&self, note_counts: [u64; 2]) -> bool {
        let table = self.table.read().await;
        note_counts.into_iter().all(|note_count| table.has_table(note_count))
    }
}

impl<E: Environment> Worker<E> {
    pub(super) async fn answer_context(&self, read: ContextRead) -> Result<ContextAnswer, ApiError> {
        let view = self.wait_for_checkpoint(|checkpoint| read.is_satisfied_by(checkpoint)).await?;
        let checkpoint = view.get_checkpoint();
        let mut answer = ContextAnswer {
            certified_checkpoint: view.status.certified_checkpoint.clone(),
            parameters: None,
            frontier_nodes: Vec::new(),
            paths: Vec::new(),
        };
        match read.content {
            ContextContent::Change { .. } => Ok(answer),
            ContextContent::Parameters { known_hash } => {
                answer.parameters =
                    (known_hash != Some(checkpoint.parameters_hash)).then(|| view.status.parameters.clone());
                Ok(answer)
            }
            ContextContent::Paths { share, is_pinned: false } => {
                self.add_paths(answer, share, self.reads.paths.list_note_counts(&checkpoint.anchor)).await
            }
            ContextContent::Paths { share, is_pinned: true } => {
                let lag = checkpoint.anchor.note_count.checked_sub(read.min_note_count);
                let note_count = lag.is_some_and(|lag| lag <= RETAINED_NOTE_COUNT).then_some(read.min_note_count);
                self.add_paths(answer, share, Vec::from_iter(note_count)).await
            }
        }
    }

    /// Adds the frontier to `answer`, and the results of `share` under the descending `note_counts`.
    async fn add_paths(
        &self,
        answer: ContextAnswer,
        share: Share,
        note_counts: Vec<u64>,
    ) -> Result<ContextAnswer, ApiError> {
        let newest_count = answer.certified_checkpoint.checkpoint.anchor.note_count;
        let oldest_count = note_counts.last().copied().unwrap_or(newest_count);
        let _permit = self.reads.payment_permits.acquire().await;
        self.load_path_tables(oldest_count, newest_count).await?;
        let table = self.reads.paths.table.clone().read_owned().await;
        if !table.has_table(oldest_count) {
            return Err(ErrorCode::Overloaded.into());
        }
        let compute_answer = move || ContextAnswer {
            frontier_nodes: table.get_frontier_nodes(newest_count),
            paths: note_counts.iter().copied().zip(table.compute_results(&share, &note_counts)).collect(),
            ..answer
        };
        Ok(self.run_computation(compute_answer).await)
    }

    async fn load_path_tables(&self, oldest_count: u64, newest_count: u64) -> Result<(), ApiError> {
        let service = &self.reads.paths;
        if service.has_tables([oldest_count, newest_count]).await {
            return Ok(());
        }
        let _guard = service.update_lock.lock().await;
        if !service.has_tables([oldest_count, newest_count]).await {
            let tile_ids = service.table.read().await.list_missing_tiles(oldest_count, newest_count);
            let tiles = self.load_tile_set(tile_ids).await?;
            service.table.write().await.add_tables(oldest_count, newest_count, &tiles);
        }
        Ok(())
    }

    /// Records each new anchor.
    pub(crate) async fn follow_anchors(&self) -> Infallible {
        let mut newest = None;
        loop {
            let view = self.ledger.wait_for_view(|view| Some(view.get_checkpoint().anchor) != newest).await;
            let anchor = *newest.insert(view.get_checkpoint().anchor);
            let mut anchors = self.reads.paths.anchors.lock();
            anchors.retain(|other| (other.time_ms + 1..=other.time_ms + MAX_ANCHOR_LAG_MS).contains(&anchor.time_ms));
            anchors.push_front(anchor);
        }
    }
}
