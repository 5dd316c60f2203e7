//! A validator that alters its proposals, its messages or its responses.

use super::count_faulty_action;
use futures::future::BoxFuture;
use rand::RngExt;
use septet_crypto::{BankId, Digest};
use septet_ledger::{
    batch::{BatchCertificate, BatchHeader, BatchKind},
    view::QueryResult,
};
use septet_messages::validator::{Block, BlockFormat, EngineChannel, PeerMessage, Response};
use septet_validator::Hooks;
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, OnceLock},
};

/// The error of a false block time. It exceeds the default `max_clock_skew_ms`.
const TIME_ERROR_MS: u64 = 10_000;

/// What a leader does in its terms.
#[derive(Clone, Copy, Debug)]
pub enum LeaderFault {
    /// Never proposes, but stays connected and votes.
    Silence,
    /// Lists no batches and no nonces.
    Censorship,
    /// Proposes on time, but lists each batch this many milliseconds later than it could.
    DelayedBatches(u64),
    /// Proposes a time that voters do not reach within the view.
    FutureTime,
    /// Proposes a time before the parent's.
    PastTime,
    /// Lists the first batch that it proposed in every later block.
    RepeatedBatch,
    /// Lists batches that nobody has acknowledged.
    ForgedBatch,
}

/// Applies a [`LeaderFault`] to every proposal.
pub struct FaultyLeader {
    fault: LeaderFault,
    first_batch: OnceLock<BatchHeader>,
    /// The block time at which the leader could first list each recent batch.
    first_times_ms: Mutex<BTreeMap<Digest, u64>>,
}

impl From<LeaderFault> for FaultyLeader {
    fn from(fault: LeaderFault) -> Self {
        Self { fault, first_batch: OnceLock::new(), first_times_ms: Mutex::default() }
    }
}

fn invent_header(created_at_ms: u64) -> BatchHeader {
    BatchHeader {
        origin: BankId::ALL[0],
        kind: BatchKind::Payments,
        created_at_ms,
        operation_count: 1,
        bodies_size: 1,
        bodies_digest: Digest::default(),
        proofs_digest: Digest::default(),
    }
}

impl Hooks for FaultyLeader {
    fn edit_proposal<'a>(&'a self, block: &'a mut Block) -> BoxFuture<'a, ()> {
        count_faulty_action();
        // A whole term can pass without a batch to repeat or to alter.
        if matches!(self.fault, LeaderFault::RepeatedBatch | LeaderFault::ForgedBatch) && block.is_last_of_term() {
            block.batches = vec![invent_header(block.time_ms); 2];
            return Box::pin(async {});
        }
        match self.fault {
            LeaderFault::Silence => return Box::pin(std::future::pending()),
            LeaderFault::Censorship => (block.batches, block.nonces) = Default::default(),
            LeaderFault::DelayedBatches(delay_ms) => {
                let mut first_times_ms = self.first_times_ms.lock().expect("no holder of the lock panics");
                first_times_ms.retain(|_, time_ms| *time_ms + TIME_ERROR_MS > block.time_ms);
                block.batches.retain(|batch| {
                    *first_times_ms.entry(batch.compute_digest()).or_insert(block.time_ms) + delay_ms <= block.time_ms
                });
            }
            LeaderFault::FutureTime => {
                // The block must stay valid apart from its time.
                if let BlockFormat::V2 { suspensions, .. } = &mut block.format {
                    let new_suspensions =
                        suspensions.iter_mut().filter(|suspension| suspension.start_time_ms == block.time_ms);
                    new_suspensions.for_each(|suspension| suspension.start_time_ms += TIME_ERROR_MS);
                }
                block.time_ms += TIME_ERROR_MS;
            }
            LeaderFault::PastTime => block.time_ms -= TIME_ERROR_MS,
            LeaderFault::RepeatedBatch => {
                if let Some(batch) = self.first_batch.get().or(block.batches.first()) {
                    block.batches = vec![*self.first_batch.get_or_init(|| *batch)];
                }
            }
            LeaderFault::ForgedBatch => block.batches.iter_mut().for_each(|batch| batch.bodies_digest.0[0] ^= 1),
        }
        Box::pin(async {})
    }

    fn edit_messages(&self, _: BankId, messages: &mut Vec<PeerMessage>) {
        let find_batches = |message: &PeerMessage| match message {
            PeerMessage::Proposal(block) if matches!(self.fault, LeaderFault::ForgedBatch) => {
                Some(block.batches.clone())
            }
            _ => None,
        };
        let forge_certificate = |header| BatchCertificate { header, acknowledgements: Default::default() };
        let certificates: Vec<_> = messages.iter().filter_map(find_batches).flatten().map(forge_certificate).collect();
        if !certificates.is_empty() {
            messages.push(PeerMessage::BatchCertificates(certificates));
        }
    }
}

/// Answers requests for blocks and for state transfer with altered content.
pub struct FaultySource {
    /// Whether it never answers those requests instead.
    pub is_silent: bool,
}

impl Hooks for FaultySource {
    fn edit_response<'a>(&'a self, _: BankId, response: &'a mut Response) -> BoxFuture<'a, ()> {
        match response {
            Response::Blocks(blocks) => blocks.iter_mut().for_each(|block| Arc::make_mut(block).time_ms += 1),
            Response::Query(Ok(QueryResult::GetBlocks(chunk))) => {
                for block in &mut chunk.blocks {
                    block.time_ms += u64::from(block.operations.pop().is_none());
                }
            }
            Response::Query(Ok(QueryResult::GetSnapshotPart(bytes))) => {
                bytes.iter_mut().rev().take(1).for_each(|byte| *byte ^= 1)
            }
            _ => return Box::pin(async {}),
        }
        count_faulty_action();
        if self.is_silent { Box::pin(std::future::pending()) } else { Box::pin(async {}) }
    }
}

/// Sends notarize and nullify votes, but no finalize votes and no finalizations.
pub struct WithheldFinalization;

/// The first byte of the engine's finalize votes and finalizations.
const FINALIZE_TAG: u8 = 2;

impl Hooks for WithheldFinalization {
    fn edit_messages(&self, _: BankId, messages: &mut Vec<PeerMessage>) {
        let is_finalize = |message: &mut PeerMessage| {
            matches!(message, PeerMessage::Engine { channel, bytes, .. }
                if *channel != EngineChannel::Resolver && bytes.first() == Some(&FINALIZE_TAG))
        };
        messages.extract_if(.., is_finalize).for_each(|_| count_faulty_action());
    }
}

/// Sends no valid checkpoint signature, and shows peers a certified checkpoint with another root or height.
pub(super) struct FalseCheckpoints;

impl Hooks for FalseCheckpoints {
    fn edit_messages(&self, _: BankId, messages: &mut Vec<PeerMessage>) {
        for message in messages {
            if let PeerMessage::CheckpointSignature { signature, .. } = message {
                signature.0[0] ^= 1;
            }
        }
    }

    fn edit_response<'a>(&'a self, _: BankId, response: &'a mut Response) -> BoxFuture<'a, ()> {
        if let Response::CertifiedCheckpoint(Some(certified)) = response {
            count_faulty_action();
            // A peer that believed it would halt at an executed height, and would stop answering at a higher one.
            let checkpoint = &mut Arc::make_mut(certified).checkpoint;
            checkpoint.ledger_root.0[0] ^= 1;
            checkpoint.height += 1_000_000 * u64::from(rand::rng().random_bool(0.5));
        }
        Box::pin(async {})
    }
}
