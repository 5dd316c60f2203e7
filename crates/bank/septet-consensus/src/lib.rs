//! Consensus on the digests of blocks: the Simplex engine, the log of its votes, and the all-bank restart.
//!
//! This crate alone decides when a bank may vote, and makes each vote durable before it leaves. It knows nothing of
//! batches, execution or the ledger store. The validator supplies those as an [`Application`].
//! `docs/protocol/ordering.md` specifies the rules.

mod application;
mod engine;
#[doc(hidden)]
pub mod fuzzing;
mod log;
mod restart;
mod startup;
pub mod terms;

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use septet_crypto::{BankId, Digest, SigningKey};
use septet_ledger::{Committee, CommitteeChain, Height};
use septet_link::Environment;
use septet_messages::validator::{Block, EngineChannel, PeerMessage, RestartEpoch, SignedRestart, VoteReport};

use self::engine::Inbox;
pub use self::{
    application::{Application, Network, RestartRoot},
    engine::{EngineClock, IDLE_BLOCK_INTERVAL, TermOutcome, Voters},
    log::{ConsensusLog, Effect, LogStatus, LogWriter, VoteState},
};

/// The interval at which a validator that starts or restarts asks its peers for their reports.
pub const REPORT_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The interval at which a waiting restart logs what it waits for.
pub const RESTART_LOG_INTERVAL: Duration = Duration::from_secs(10);

/// The identity of one voter.
pub struct ConsensusConfig {
    /// The known committees. The voter is a member of the newest.
    pub committees: CommitteeChain,
    pub bank: BankId,
    /// The bank's consensus key.
    pub signing_key: SigningKey,
}

/// One bank's part in consensus.
pub struct Consensus<E: Environment> {
    context: E,
    config: ConsensusConfig,
    log: Arc<ConsensusLog>,
    clock: Arc<EngineClock<E>>,
    inbox: Mutex<Inbox>,
}

impl<E: Environment> Consensus<E> {
    pub fn new(context: E, config: ConsensusConfig, log: Arc<ConsensusLog>) -> Self {
        Self { clock: EngineClock::new(context.child("clock")), context, config, log, inbox: Default::default() }
    }

    /// Runs the engine, alternately as an observer and as a signer, until a fatal error.
    pub async fn run(self: Arc<Self>, application: Arc<impl Application>) -> anyhow::Result<Infallible> {
        let participant = Participant { consensus: self, application };
        tokio::select! {
            biased;
            result = participant.run_engines() => result,
            never = participant.watch_connections() => Ok(never),
        }
    }

    /// Returns the clock that the engine's timeouts follow.
    pub fn get_clock(&self) -> &Arc<EngineClock<E>> {
        &self.clock
    }

    /// Passes a message of `bank` to the engine, unless it belongs to another epoch.
    pub fn receive_message(&self, bank: BankId, epoch: RestartEpoch, channel: EngineChannel, bytes: Bytes) {
        if epoch != self.log.read_state(VoteState::get_epoch) {
            return;
        }
        if channel == EngineChannel::Votes {
            self.log.append_peer_vote(bank, &bytes);
        }
        self.inbox.lock().deliver_message(self.context.current(), bank, channel, bytes);
    }

    /// Adds `block` to the log. Any later vote makes it durable.
    pub fn append_block(&self, block: Arc<Block>) {
        self.log.append_block(block);
    }

    /// Lets the log drop the blocks below `height`.
    pub fn prune_blocks(&self, height: Height) {
        self.log.prune_blocks(height);
    }

    /// Sends `message` to all peers once the votes that precede it are durable.
    pub fn broadcast_after_sync(&self, message: PeerMessage) {
        self.log.queue_effect(Effect::Send { recipient: None, message });
    }

    pub fn get_last_sync_duration(&self) -> Duration {
        self.log.get_last_sync_duration()
    }

    pub fn read_vote_state<T>(&self, read: impl FnOnce(&VoteState) -> T) -> T {
        self.log.read_state(read)
    }

    /// Returns the durable consensus state, with the last votes of `caller`.
    pub async fn create_vote_report(&self, caller: BankId, is_voting: bool) -> VoteReport {
        let view_timeout_ms = self.clock.get_view_timeout().as_millis() as u64;
        let report = self.log.read_state(|state| VoteReport {
            committee_epoch: self.get_committee().get_epoch(),
            restart_id: self.config.committees.get_restart_id(),
            is_voting,
            view_timeout_ms,
            restart: state.restart.clone(),
            has_complete_log: state.is_complete(),
            caller_votes: state.get_peer_votes(caller).iter().cloned().collect(),
            finalization: state.finalization.as_ref().map(|artifact| artifact.bytes.clone()),
            highest_block_certificate: state.find_highest_block_certificate().map(|artifact| artifact.bytes.clone()),
            restart_consent: if let LogStatus::Sealed(consent) = &state.status { Some(consent.clone()) } else { None },
        });
        self.log.wait_until_durable().await;
        report
    }

    /// Returns the digest of the block that the epoch after `restart` extends.
    pub fn get_root_digest(&self, restart: Option<&SignedRestart>) -> Digest {
        restart.map_or_else(
            || Block::create_root(&self.config.committees).compute_digest(),
            |restart| restart.plan.root_digest,
        )
    }

    fn get_committee(&self) -> &Committee {
        self.config.committees.get_newest()
    }
}

/// Consensus, connected to its application.
struct Participant<E: Environment, A> {
    consensus: Arc<Consensus<E>>,
    application: Arc<A>,
}

impl<E: Environment, A> Clone for Participant<E, A> {
    fn clone(&self) -> Self {
        Self { consensus: self.consensus.clone(), application: self.application.clone() }
    }
}

impl<E: Environment, A> std::ops::Deref for Participant<E, A> {
    type Target = Consensus<E>;

    fn deref(&self) -> &Consensus<E> {
        &self.consensus
    }
}
