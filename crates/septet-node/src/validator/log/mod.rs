//! The consensus log: this validator's votes, the certificates that they depend on, and recent blocks.
//!
//! Appending never waits for the disk. Instead every [`Effect`] is queued behind the preceding records, and is
//! released once the votes among them are durable. One sync thus covers a vote and everything before it.

pub mod segments;
mod votes;

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use anyhow::Context as _;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_runtime::Handle;
use futures::FutureExt as _;
use septet_crypto::{BANK_COUNT, BankId, Digest};
use septet_ledger::Height;
use septet_link::{Environment, Watched};
use septet_messages::validator::{Block, PeerMessage};
use tokio::sync::oneshot;

use self::segments::SegmentWriter;
pub use self::votes::{Artifact, ArtifactKind, LogStatus, RETAINED_PEER_VOTE_COUNT, VoteState};
use crate::log_error::add_advice;

/// Records that no effect depends on are written within this time.
const MAX_WRITE_DELAY: Duration = Duration::from_millis(100);
/// While a sync holds back this many effects, further messages are dropped.
const MAX_QUEUED_EFFECTS: usize = 4_096;
/// The engine's votes are smaller than this.
const MAX_VOTE_SIZE: usize = 160;

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// Replaces the state. The first frame of every segment ends with one, so older segments can be removed.
    State(Box<VoteState>),
    Artifact(Artifact),
    PeerVote(BankId, Bytes),
    Block(Arc<Block>),
}

impl Record {
    /// Replays the record. A block is not part of `state`, and is returned instead.
    pub fn apply_to(self, state: &mut VoteState) -> Option<Arc<Block>> {
        match self {
            Self::State(new_state) => *state = *new_state,
            Self::Artifact(artifact) => _ = state.add_artifact(&artifact),
            Self::PeerVote(bank, vote) => _ = state.add_peer_vote(bank, &vote),
            Self::Block(block) => return Some(block),
        }
        None
    }
}

/// An action that may expose a vote, and so must wait until that vote is durable.
pub enum Effect {
    /// Sends a message to one bank, or to all if `recipient` is `None`.
    Send { recipient: Option<BankId>, message: PeerMessage },
    /// Releases a block and its ancestors for execution.
    Finalize(Digest),
    /// Wakes a caller of [`ConsensusLog::wait_until_durable`].
    Wake(oneshot::Sender<()>),
}

#[derive(Default)]
struct Queue {
    /// The state after all records, including those in `records`.
    state: VoteState,
    records: Vec<Record>,
    /// Number of each bank's votes in `state` that are not yet in a record.
    unwritten_peer_vote_counts: [usize; BANK_COUNT],
    /// Whether `records` must be durable before `effects` are released.
    needs_sync: bool,
    effects: Vec<Effect>,
    lowest_retained_height: Height,
}

impl Queue {
    fn add_effect(&mut self, effect: Effect) {
        if self.effects.len() < MAX_QUEUED_EFFECTS || !matches!(effect, Effect::Send { .. }) {
            self.effects.push(effect);
        }
    }

    fn has_unwritten_records(&self) -> bool {
        !self.records.is_empty() || self.unwritten_peer_vote_counts != [0; BANK_COUNT]
    }

    fn take_records(&mut self, with_state: bool) -> Vec<Record> {
        let mut records = std::mem::take(&mut self.records);
        for (bank, count) in BankId::ALL.into_iter().zip(std::mem::take(&mut self.unwritten_peer_vote_counts)) {
            let votes = self.state.get_peer_votes(bank).iter().rev().take(count).rev();
            records.extend(votes.map(|vote| Record::PeerVote(bank, vote.clone())));
        }
        records.extend(with_state.then(|| Record::State(Box::new(self.state.clone()))));
        self.needs_sync = false;
        records
    }
}

/// The appending end of the log.
pub struct ConsensusLog(Watched<Queue>);

impl ConsensusLog {
    /// Reads the state, which includes changes that are not yet durable.
    pub fn read_state<T>(&self, read: impl FnOnce(&VoteState) -> T) -> T {
        read(&self.0.lock().state)
    }

    /// Changes the state. Later effects wait until the change is durable.
    pub fn change_state(&self, change: impl FnOnce(&mut VoteState)) {
        self.0.update(|queue| {
            change(&mut queue.state);
            queue.records.push(Record::State(Box::new(queue.state.clone())));
            queue.needs_sync = true;
        });
    }

    /// Appends `artifact` unless it is known or obsolete. If it is a vote, later effects wait until it is durable.
    pub fn append_artifact(&self, artifact: Artifact, effect: Option<Effect>) {
        self.0.update(|queue| {
            if queue.state.add_artifact(&artifact) {
                queue.needs_sync |= artifact.kind.is_vote();
                queue.records.push(Record::Artifact(artifact));
            }
            effect.into_iter().for_each(|effect| queue.add_effect(effect));
        });
    }

    pub fn append_block(&self, block: Arc<Block>) {
        self.0.update(|queue| queue.records.push(Record::Block(block)));
    }

    /// Keeps `vote` as evidence that `bank` can request after a restart.
    pub fn append_peer_vote(&self, bank: BankId, vote: &Bytes) {
        let mut queue = self.0.lock_silently();
        if vote.len() <= MAX_VOTE_SIZE && queue.state.add_peer_vote(bank, vote) {
            queue.unwritten_peer_vote_counts[bank.to_index()] += 1;
        }
    }

    pub fn queue_effect(&self, effect: Effect) {
        self.0.update(|queue| queue.add_effect(effect));
    }

    /// Waits until all earlier votes and state changes are durable.
    pub async fn wait_until_durable(&self) {
        let (sender, receiver) = oneshot::channel();
        self.queue_effect(Effect::Wake(sender));
        if receiver.await.is_err() {
            std::future::pending().await
        }
    }

    /// Permits the removal of blocks below `height`.
    pub fn prune_blocks(&self, height: Height) {
        self.0.lock_silently().lowest_retained_height = height;
    }
}

/// The task that writes the log.
pub struct LogWriter<E: Environment> {
    context: E,
    log: Arc<ConsensusLog>,
    segments: SegmentWriter<E>,
    /// The highest block in each segment that has a frame.
    segment_heights: BTreeMap<u64, Height>,
    removal: Option<Handle<Result<(), commonware_runtime::Error>>>,
}

impl<E: Environment> LogWriter<E> {
    /// Replays the log, and returns its writer and its blocks.
    pub async fn open(context: E) -> anyhow::Result<(Self, Vec<Arc<Block>>)> {
        const ADVICE: &str =
            "cannot read the consensus log; if it is corrupt, delete the validator's `consensus` directory";
        let (segments, frames) =
            SegmentWriter::open(context.child("segments")).await.map_err(|error| add_advice(error, ADVICE))?;
        let (mut state, mut blocks, mut segment_heights) = (VoteState::default(), Vec::new(), BTreeMap::new());
        for frame in frames {
            let records: Vec<Record> = septet_crypto::decode(&frame.payload).context(ADVICE)?;
            raise_height(segment_heights.entry(frame.segment_index).or_default(), &records);
            blocks.extend(records.into_iter().filter_map(|record| record.apply_to(&mut state)));
        }
        let log = Arc::new(ConsensusLog(Watched::new(Queue { state, ..Queue::default() })));
        Ok((Self { context, log, segments, segment_heights, removal: None }, blocks))
    }

    pub fn get_log(&self) -> Arc<ConsensusLog> {
        self.log.clone()
    }

    /// Writes records and passes effects to `release`, in order, until a write fails.
    pub async fn run(mut self, mut release: impl FnMut(Vec<Effect>)) -> anyhow::Result<Infallible> {
        let mut write_timer = Box::pin(self.context.sleep(MAX_WRITE_DELAY));
        loop {
            let is_write_due = tokio::select! {
                biased;
                () = &mut write_timer => true,
                () = self.log.0.wait_until(|queue| (queue.needs_sync || !queue.effects.is_empty()).then_some(())) => false,
            };
            let (effects, needs_write) = {
                let mut queue = self.log.0.lock_silently();
                (
                    std::mem::take(&mut queue.effects),
                    queue.needs_sync || (is_write_due && queue.has_unwritten_records()),
                )
            };
            if needs_write {
                self.write_records().await?;
            }
            if needs_write || is_write_due {
                write_timer = Box::pin(self.context.sleep(MAX_WRITE_DELAY));
            }
            release(effects);
        }
    }

    /// Writes and syncs all queued records.
    pub async fn write_records(&mut self) -> anyhow::Result<()> {
        let is_at_segment_start = self.segments.is_at_segment_start();
        let records = self.log.0.lock_silently().take_records(is_at_segment_start);
        raise_height(self.segment_heights.entry(self.segments.get_segment_index()).or_default(), &records);
        let start_time = self.context.current();
        self.segments.append_frame(&septet_crypto::encode(&records)).await.context("cannot write the consensus log")?;
        let duration = self.context.current().duration_since(start_time).unwrap_or_default();
        metrics::histogram!("septet_consensus_sync_seconds").record(duration);
        if is_at_segment_start {
            self.remove_pruned_segments().context("cannot prune the consensus log")?;
        }
        Ok(())
    }

    /// Starts the removal of the leading segments that hold only pruned blocks. The newest segment has the state.
    fn remove_pruned_segments(&mut self) -> Result<(), commonware_runtime::Error> {
        if let Some(removal) = &mut self.removal {
            let Some(result) = removal.now_or_never() else { return Ok(()) };
            result??;
        }
        let lowest_retained_height = self.log.0.lock().lowest_retained_height;
        let newest_index = self.segment_heights.keys().last().copied().unwrap_or_default();
        let first_retained = self.segment_heights.iter().find(|(_, height)| **height >= lowest_retained_height);
        let first_retained_index = first_retained.map_or(newest_index, |(&index, _)| index);
        self.segment_heights = self.segment_heights.split_off(&first_retained_index);
        let removal = self.segments.remove_segments(first_retained_index);
        self.removal = Some(self.context.child("removal").spawn(|_| removal));
        Ok(())
    }
}

fn raise_height(height: &mut Height, records: &[Record]) {
    for record in records {
        if let Record::Block(block) = record {
            *height = block.height.max(*height);
        }
    }
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Clock as _, Runner as _, Supervisor as _, deterministic};

    use super::*;

    #[test]
    fn keeps_state_and_unpruned_blocks_when_removing_segments() {
        deterministic::Runner::default().start(|context| async move {
            let (mut writer, _) = LogWriter::open(context.child("log")).await.unwrap();
            let log = writer.get_log();
            log.change_state(|state| state.status = LogStatus::Complete { after_view: 7 });
            log.prune_blocks(Height(10));
            for height in 0..20 {
                // Four of these blocks fill a segment.
                let nonces = vec![Digest::default(); 8_192];
                log.append_block(Arc::new(Block {
                    height: Height(height),
                    parent: Digest::default(),
                    time_ms: 0,
                    nonces,
                    batches: Vec::new(),
                }));
                writer.write_records().await.unwrap();
                context.sleep(MAX_WRITE_DELAY).await;
            }
            drop(writer);

            let (writer, blocks) = LogWriter::open(context.child("log")).await.unwrap();
            assert_eq!(blocks.iter().map(|block| block.height.0).collect::<Vec<_>>(), Vec::from_iter(8..20));
            assert_eq!(
                writer.get_log().read_state(|state| state.status.clone()),
                LogStatus::Complete { after_view: 7 }
            );
        });
    }
}
