//! The consensus log: this validator's votes, the certificates that they depend on, and recent blocks.
//!
//! Appending never waits for the disk. Instead every [`Effect`] is queued behind the preceding records, and is
//! released once the votes among them are durable. One sync thus covers a vote and everything before it.

mod head;
pub mod segments;
mod votes;

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use anyhow::Context as _;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_runtime::Handle;
use futures::{FutureExt as _, future::OptionFuture};
use septet_crypto::{BANK_COUNT, BankId, Digest};
use septet_ledger::{CommitteeEpoch, Height};
use septet_link::{Environment, Watched};
use septet_messages::validator::{Block, BlockV1, PeerMessage, RestartEpoch, View};
use tokio::sync::oneshot;

use self::segments::{SEGMENT_SIZE, SegmentWriter};
pub use self::votes::{Artifact, ArtifactKind, LogStatus, RETAINED_PEER_VOTE_COUNT, VoteState};

/// Records that no effect depends on are written within this time.
const MAX_WRITE_DELAY: Duration = Duration::from_millis(100);
/// A deferred broadcast waits this long for another one. Under load, the next vote follows sooner.
const MAX_BROADCAST_DELAY: Duration = Duration::from_millis(12);
/// While a sync holds back this many broadcasts, further ones are dropped. They follow the rate of views, which no
/// peer can raise, so only a disk that stalls for several seconds reaches the limit.
const MAX_QUEUED_BROADCASTS: usize = 4_096;
/// The same for the messages to one bank, which that bank's requests can cause.
const MAX_QUEUED_MESSAGES_PER_BANK: usize = 128;
/// The engine's votes are smaller than this.
const MAX_VOTE_SIZE: usize = 160;

/// A log of format version 1 has only the first four variants.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Record {
    StateV1(Box<VoteState>),
    Artifact(Artifact),
    PeerVote(BankId, Bytes),
    BlockV1(BlockV1),
    /// Replaces the state, so that the segments before it can be removed.
    State(Box<VoteState>),
    Block(Arc<Block>),
    /// The committee to which the state refers. Without this record it is that of epoch 0.
    Committee(CommitteeEpoch),
}

impl Record {
    /// Replays the record. A block is not part of `state`, and is returned instead.
    pub fn apply_to(self, state: &mut VoteState) -> Option<Arc<Block>> {
        match self {
            Self::StateV1(new_state) => *state = new_state.seal_for_upgrade(),
            Self::State(new_state) => *state = *new_state,
            Self::Artifact(artifact) => _ = state.add_artifact(&artifact),
            Self::PeerVote(bank, vote) => _ = state.add_peer_vote(bank, &vote),
            Self::Committee(_) => {}
            Self::BlockV1(block) => return Some(Arc::new(block.into())),
            Self::Block(block) => return Some(block),
        }
        None
    }
}

/// An action that may expose a vote, and so must wait until that vote is durable.
pub enum Effect {
    /// Sends a message to one bank, or to all if `recipient` is `None`.
    Send { recipient: Option<BankId>, message: PeerMessage },
    /// Marks a block and its ancestors as final.
    Finalize(Digest),
    /// Wakes a caller of [`ConsensusLog::wait_until_durable`].
    Wake(oneshot::Sender<()>),
}

#[derive(Default)]
struct Queue {
    /// The state after all records, including those in `records`.
    state: VoteState,
    committee_epoch: CommitteeEpoch,
    records: Vec<Record>,
    /// Number of each bank's votes in `state` that are not yet in a record.
    unwritten_peer_vote_counts: [usize; BANK_COUNT],
    /// Whether `records` must be durable before `effects` are released.
    needs_sync: bool,
    effects: Vec<Effect>,
    /// Messages for all banks that leave with the next broadcast in `effects`.
    deferred_messages: Vec<PeerMessage>,
    /// Number of messages in `effects` for each recipient.
    message_counts: BTreeMap<Option<BankId>, usize>,
    lowest_retained_height: Height,
    last_sync_duration: Duration,
}

impl Queue {
    fn add_effect(&mut self, effect: Effect) {
        if let Effect::Send { recipient, .. } = effect {
            let message_count = self.message_counts.entry(recipient).or_default();
            if *message_count == recipient.map_or(MAX_QUEUED_BROADCASTS, |_| MAX_QUEUED_MESSAGES_PER_BANK) {
                return metrics::counter!("septet_consensus_dropped_messages_total").increment(1);
            }
            *message_count += 1;
        }
        self.effects.push(effect);
    }

    /// The deferred messages come first if `are_deferred_due`, or if any effect is a broadcast.
    fn take_effects(&mut self, are_deferred_due: bool) -> Vec<Effect> {
        if are_deferred_due || self.message_counts.contains_key(&None) {
            let broadcasts = self.deferred_messages.drain(..).map(|message| Effect::Send { recipient: None, message });
            self.effects.splice(..0, broadcasts);
        }
        self.message_counts.clear();
        std::mem::take(&mut self.effects)
    }

    fn has_unwritten_records(&self) -> bool {
        !self.records.is_empty() || self.unwritten_peer_vote_counts != [0; BANK_COUNT]
    }

    fn copy_state(&self) -> [Record; 2] {
        [Record::State(Box::new(self.state.clone())), Record::Committee(self.committee_epoch)]
    }

    fn take_records(&mut self, with_state: bool) -> Vec<Record> {
        let mut records = std::mem::take(&mut self.records);
        for (bank, count) in BankId::ALL.into_iter().zip(std::mem::take(&mut self.unwritten_peer_vote_counts)) {
            let votes = self.state.get_peer_votes(bank).iter().rev().take(count).rev();
            records.extend(votes.map(|vote| Record::PeerVote(bank, vote.clone())));
        }
        if with_state {
            records.extend(self.copy_state());
        }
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
            queue.records.extend(queue.copy_state());
            queue.needs_sync = true;
        });
    }

    /// Starts an empty state for the committee of `epoch` if that is new, unless the log is halted.
    /// Returns whether the log is now of that committee.
    ///
    /// Only a complete log shows that the validator has not voted in `epoch` yet.
    #[must_use]
    pub fn enter_committee(&self, epoch: CommitteeEpoch) -> bool {
        self.0.update(|queue| {
            if queue.committee_epoch < epoch && !matches!(queue.state.status, LogStatus::Halted { .. }) {
                if matches!(queue.state.status, LogStatus::Sealed(_)) {
                    tracing::warn!(%epoch, "the committee has changed; run `septet recovery restart` again");
                }
                let is_complete = queue.state.is_complete();
                let status =
                    if is_complete { LogStatus::Complete { after_view: View::ZERO } } else { LogStatus::Incomplete };
                queue.state = VoteState::new(status, None);
                queue.committee_epoch = epoch;
                queue.records.extend(queue.copy_state());
                queue.needs_sync = true;
            }
            queue.committee_epoch == epoch
        })
    }

    /// Appends `artifact` unless it is known or obsolete. If it is a vote, later effects wait until it is durable.
    ///
    /// A finalization above all earlier ones causes an [`Effect::Finalize`].
    pub fn append_artifact(&self, artifact: Artifact, effects: impl IntoIterator<Item = Effect>) {
        self.0.update(|queue| {
            if queue.state.add_artifact(&artifact) {
                queue.needs_sync |= artifact.kind.is_vote();
                let finalized_digest = artifact.block_digest.filter(|_| artifact.kind == ArtifactKind::Finalization);
                queue.effects.extend(finalized_digest.map(Effect::Finalize));
                queue.records.push(Record::Artifact(artifact));
            }
            effects.into_iter().for_each(|effect| queue.add_effect(effect));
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

    /// Queues a broadcast that peers rarely need, so that it shares the socket writes of the next other one.
    pub fn defer_broadcast(&self, message: PeerMessage) {
        self.0.update(|queue| match queue.deferred_messages.len() {
            MAX_QUEUED_BROADCASTS => queue.add_effect(Effect::Send { recipient: None, message }),
            _ => queue.deferred_messages.push(message),
        });
    }

    /// Waits until all earlier votes and state changes are durable.
    pub async fn wait_until_durable(&self) {
        let (sender, receiver) = oneshot::channel();
        self.queue_effect(Effect::Wake(sender));
        if receiver.await.is_err() {
            std::future::pending().await
        }
    }

    pub fn get_last_sync_duration(&self) -> Duration {
        self.0.lock().last_sync_duration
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
    /// The epoch of the log's last state of format version 1.
    version_1_epoch: Option<RestartEpoch>,
}

impl<E: Environment> LogWriter<E> {
    /// Replays the log, and returns its writer and its blocks.
    pub async fn open(context: E) -> anyhow::Result<(Self, Vec<Arc<Block>>)> {
        let (mut state, mut blocks, mut segment_heights) = (VoteState::default(), Vec::new(), BTreeMap::new());
        let (mut needs_upgrade, mut version_1_epoch) = (false, None);
        let mut committee_epoch = CommitteeEpoch::default();
        let replay_frame = |segment_index, payload: &[u8]| {
            let records: Vec<Record> = septet_crypto::decode(payload)?;
            let segment_height: &mut Height = segment_heights.entry(segment_index).or_default();
            for record in records {
                match record {
                    Record::StateV1(ref old) => (needs_upgrade, version_1_epoch) = (true, Some(old.get_epoch())),
                    Record::State(_) => needs_upgrade = false,
                    Record::Committee(epoch) => committee_epoch = epoch,
                    _ => {}
                }
                if let Some(block) = record.apply_to(&mut state) {
                    *segment_height = block.height.max(*segment_height);
                    blocks.push(block);
                }
            }
            Ok(())
        };
        let segments = SegmentWriter::open(context.child("segments"), replay_frame).await?;
        let log = Arc::new(ConsensusLog(Watched::new(Queue { state, committee_epoch, ..Queue::default() })));
        if needs_upgrade {
            // This record is durable before any message leaves, and software of version 1 cannot read it.
            log.change_state(|_| {});
        }
        if segments.has_lost_frames() {
            tracing::warn!("the consensus log lacks frames that were synced: it is damaged, restored or deleted");
            log.change_state(VoteState::mark_outdated);
        }
        Ok((Self { context, log, segments, segment_heights, removal: None, version_1_epoch }, blocks))
    }

    /// Returns whether the log is still in an epoch that began under format version 1.
    pub fn is_upgrading(&self) -> bool {
        let queue = self.log.0.lock();
        queue.committee_epoch == CommitteeEpoch::default() && self.version_1_epoch == Some(queue.state.get_epoch())
    }

    pub fn get_log(&self) -> Arc<ConsensusLog> {
        self.log.clone()
    }

    /// Writes records and passes effects to `release`, in order, until a write fails.
    pub async fn run(self, release: impl FnMut(Vec<Effect>)) -> anyhow::Result<Infallible> {
        self.run_until(std::future::pending(), release).await
    }

    /// Like [`Self::run`], but returns the output of `stop` between two writes, so that the log can be opened again.
    ///
    /// As in a crash, the queued records are lost, and so are the effects that wait for them.
    pub async fn run_until<T>(
        mut self,
        stop: impl Future<Output = T>,
        mut release: impl FnMut(Vec<Effect>),
    ) -> anyhow::Result<T> {
        let mut stop = std::pin::pin!(stop);
        let mut write_timer = Box::pin(self.context.sleep(MAX_WRITE_DELAY));
        let mut broadcast_timer = None;
        loop {
            let has_timer = broadcast_timer.is_some();
            let has_work = |queue: &mut Queue| {
                let needs_timer = !has_timer && !queue.deferred_messages.is_empty();
                (queue.needs_sync || !queue.effects.is_empty() || needs_timer).then_some(())
            };
            let (is_write_due, is_broadcast_due) = tokio::select! {
                biased;
                output = &mut stop => {
                    self.close().await;
                    return Ok(output);
                }
                () = &mut write_timer => (true, false),
                Some(()) = OptionFuture::from(broadcast_timer.as_mut()) => (false, true),
                () = self.log.0.wait_until(has_work) => (false, false),
            };
            let (effects, needs_write) = {
                let mut queue = self.log.0.lock_silently();
                let effects = queue.take_effects(is_broadcast_due);
                let start_timer = || Box::pin(self.context.sleep(MAX_BROADCAST_DELAY));
                broadcast_timer =
                    (!queue.deferred_messages.is_empty()).then(|| broadcast_timer.unwrap_or_else(start_timer));
                (effects, queue.needs_sync || (is_write_due && queue.has_unwritten_records()))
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
        let first_retained_index = self.plan_removal().context("cannot prune the consensus log")?;
        let records = self.log.0.lock_silently().take_records(first_retained_index.is_some());
        let start_time = self.context.current();
        let segment_index = self.segments.append_frame(&septet_crypto::encode(&records)).await;
        let segment_index = segment_index.context("cannot write the consensus log")?;
        let duration = self.context.current().duration_since(start_time).unwrap_or_default();
        metrics::histogram!("septet_consensus_sync_seconds").record(duration);
        self.log.0.lock_silently().last_sync_duration = duration;
        raise_height(self.segment_heights.entry(segment_index).or_default(), &records);
        if let Some(first_retained_index) = first_retained_index {
            self.segment_heights = self.segment_heights.split_off(&first_retained_index);
            let removal = self.segments.remove_segments(first_retained_index);
            self.removal = Some(self.context.child("removal").spawn(|_| removal));
        }
        Ok(())
    }

    /// Waits for the tasks that create and remove segments, so that this process can open the log again.
    pub async fn close(self) {
        // The next writer repeats a failed removal.
        _ = OptionFuture::from(self.removal).await;
        self.segments.close().await;
    }

    /// Returns the index below which segments are removed once the next frame has a copy of the state.
    ///
    /// The state grows while nothing is finalized. It is copied only if that frees at least its size, so the log's
    /// size and its writes stay linear in the number of records.
    fn plan_removal(&mut self) -> anyhow::Result<Option<u64>> {
        if !self.segments.is_at_segment_start() {
            return Ok(None);
        }
        if let Some(removal) = &mut self.removal {
            let Some(result) = removal.now_or_never() else { return Ok(None) };
            self.removal = None;
            result??;
        }
        let queue = self.log.0.lock();
        let pruned_segments =
            self.segment_heights.iter().take_while(|(_, height)| **height < queue.lowest_retained_height);
        let Some((position, (last_pruned_index, _))) = pruned_segments.enumerate().last() else { return Ok(None) };
        let freed_size = (position + 1) * SEGMENT_SIZE;
        Ok((freed_size >= borsh::object_length(&queue.state)?).then_some(last_pruned_index + 1))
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
    use commonware_runtime::{
        Blob as _, Clock as _, ReadOptions, Runner as _, Storage as _, Supervisor as _, WriteOptions, deterministic,
    };
    use septet_messages::validator::{BlockFormat, Round};

    use super::*;

    #[test]
    fn stays_linear_without_finalization() {
        deterministic::Runner::default().start(|context| async move {
            let (mut writer, _) = LogWriter::open(context.child("log")).await.unwrap();
            let log = writer.get_log();
            log.prune_blocks(Height(1));
            for view in 1..=64 {
                let bytes = vec![0; SEGMENT_SIZE / 16].into();
                let kind = ArtifactKind::NullifyVote;
                log.append_artifact(
                    Artifact { round: Round { view: View(view), ..Round::default() }, kind, block_digest: None, bytes },
                    None,
                );
                writer.write_records().await.unwrap();
            }
            drop(writer);

            let mut log_size = 0;
            let add_size = |_, payload: &[u8]| {
                log_size += payload.len();
                Ok(())
            };
            SegmentWriter::open(context.child("log"), add_size).await.unwrap();
            assert!(log_size < 8 * SEGMENT_SIZE, "the log has {log_size} bytes for 4 MiB of votes");
            let log = LogWriter::open(context.child("log")).await.unwrap().0.get_log();
            assert_eq!(log.read_state(|state| state.list_unfinalized_artifacts().count()), 64);
        });
    }

    #[test]
    fn queues_broadcast_behind_any_number_of_responses() {
        let mut queue = Queue::default();
        for recipient in std::iter::repeat_n(Some(BankId::ALL[1]), 10_000).chain([Some(BankId::ALL[2]), None]) {
            queue.add_effect(Effect::Send { recipient, message: PeerMessage::Nonce(Digest::default()) });
        }
        let effects = queue.take_effects(false);
        assert_eq!(effects.len(), MAX_QUEUED_MESSAGES_PER_BANK + 2);
        assert!(matches!(effects.last(), Some(Effect::Send { recipient: None, .. })));
    }

    #[test]
    fn releases_deferred_message_with_next_broadcast_or_after_delay() {
        deterministic::Runner::default().start(|context| async move {
            let (writer, _) = LogWriter::open(context.child("log")).await.unwrap();
            let log = writer.get_log();
            let message = PeerMessage::Nonce(Digest::default());
            let queue_messages = async {
                log.defer_broadcast(message.clone());
                for recipient in [Some(BankId::ALL[1]), None] {
                    context.sleep(MAX_BROADCAST_DELAY / 6).await;
                    log.queue_effect(Effect::Send { recipient, message: message.clone() });
                }
                context.sleep(MAX_BROADCAST_DELAY).await;
                log.defer_broadcast(message.clone());
                context.sleep(2 * MAX_BROADCAST_DELAY).await;
            };
            let mut effect_counts = Vec::new();
            tokio::select! {
                Err(error) = writer.run(|effects| effect_counts.push(effects.len())) => panic!("{error:#}"),
                () = queue_messages => effect_counts.retain(|&count| count > 0),
            }
            assert_eq!(effect_counts, [1, 2, 1]);
        });
    }

    #[test]
    fn keeps_state_and_unpruned_blocks_when_removing_segments() {
        deterministic::Runner::default().start(|context| async move {
            let (mut writer, _) = LogWriter::open(context.child("log")).await.unwrap();
            let log = writer.get_log();
            assert!(log.enter_committee(CommitteeEpoch(2)));
            log.change_state(|state| state.status = LogStatus::Complete { after_view: View(7) });
            log.prune_blocks(Height(10));
            for height in 0..20 {
                // Four of these blocks fill a segment.
                let nonces = vec![Digest::default(); 8_192];
                log.append_block(Arc::new(Block {
                    format: BlockFormat::V2 {
                        round: Round::default(),
                        suspensions: Vec::new(),
                        is_last_of_term: false,
                    },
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
            assert_eq!([1, 2].map(|epoch| writer.get_log().enter_committee(CommitteeEpoch(epoch))), [false, true]);
            assert_eq!(
                writer.get_log().read_state(|state| state.status.clone()),
                LogStatus::Complete { after_view: View(7) }
            );
        });
    }

    #[test]
    fn finalizes_no_block_for_a_late_finalization() {
        let log = ConsensusLog(Watched::default());
        for view in [2, 1] {
            let (round, kind) = (Round { view: View(view.into()), ..Round::default() }, ArtifactKind::Finalization);
            let block_digest = Some(Digest([view; 32]));
            log.append_artifact(Artifact { round, kind, block_digest, bytes: Bytes::new() }, None);
        }
        assert!(matches!(log.0.lock_silently().take_effects(false)[..], [Effect::Finalize(Digest([2, ..]))]));
    }

    #[test]
    fn becomes_incomplete_if_its_last_synced_frame_is_damaged() {
        // The deterministic runtime discards unsynced writes when a file is closed.
        let directory = tempfile::tempdir().unwrap();
        let result = septet_link::run_without_signals(directory.path(), 1, |context| async move {
            let (mut writer, _) = LogWriter::open(context.child("log")).await.unwrap();
            for view in [1, 2] {
                writer.get_log().change_state(|state| state.status = LogStatus::Complete { after_view: View(view) });
                writer.write_records().await.unwrap();
            }
            drop(writer);
            let (segment, size) = context.open("consensus", &[0; 8]).await.unwrap();
            let content = segment.read_at(0, size as usize, ReadOptions::default()).await.unwrap().coalesce();
            let offset = segments::decode_frames(content.as_ref())[1].offset;
            segment.write_at(offset as u64, vec![0; 4_096], WriteOptions::SYNC).await.unwrap();
            drop(segment);

            for _ in 0..2 {
                let (mut writer, _) = LogWriter::open(context.child("log")).await.unwrap();
                assert_eq!(writer.get_log().read_state(|state| state.status.clone()), LogStatus::Incomplete);
                writer.write_records().await.unwrap();
            }
            Ok(())
        });
        result.unwrap();
    }
}
