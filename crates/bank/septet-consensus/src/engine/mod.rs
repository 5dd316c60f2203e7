//! The Simplex engine of `commonware-consensus`. No other module uses that crate.

mod artifact;
mod automaton;
mod backoff;
mod clock;
mod context;
mod leaders;
mod network;

use std::{convert::Infallible, num::NonZeroUsize, sync::Arc, time::Duration};

use anyhow::{Context as _, bail};
use commonware_consensus::{
    simplex::{self, Floor, ForwardPolicy, SkipBudget, SkipPolicy},
    types::{Epoch, ViewDelta},
};
use commonware_cryptography::{certificate::Verifier as _, sha256};
use commonware_runtime::{Supervisor as _, buffer::paged::CacheRef};
use commonware_storage::journal::segmented::variable::{self, Journal};
use commonware_utils::{NZU16, NZUsize, NonZeroDuration};
use septet_link::Environment;
use septet_messages::validator::EngineChannel;

use self::{artifact::EngineArtifact, context::EngineContext, network::ChannelSender};
pub use self::{
    artifact::Voters,
    backoff::TermOutcome,
    clock::{EngineClock, IDLE_BLOCK_INTERVAL},
    network::Inbox,
};
use crate::{Application, Participant, log::VoteState};

// These durations are in the time of `EngineClock`.
const LEADER_TIMEOUT: Duration = Duration::from_millis(85);
const NOTARIZATION_TIMEOUT: Duration = Duration::from_millis(140);
const VOTE_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// The engine's rule for silent leaders is off, because a skipped timeout makes every bank look silent.
const INACTIVITY_TIMEOUT: Duration = Duration::MAX;
const FETCH_TIMEOUT: Duration = Duration::from_millis(100);
const FETCH_RETRY_DELAY: Duration = Duration::from_millis(25);

const JOURNAL_PARTITION: &str = "journal";
const JOURNAL_BUFFER_SIZE: NonZeroUsize = NZUsize!(4_096);

/// The participant as one engine instance sees it.
struct Adapter<E: Environment, A> {
    participant: Participant<E, A>,
    voters: Arc<Voters>,
    is_signer: bool,
}

impl<E: Environment, A> Clone for Adapter<E, A> {
    fn clone(&self) -> Self {
        Self { participant: self.participant.clone(), voters: self.voters.clone(), is_signer: self.is_signer }
    }
}

impl<E: Environment, A: Application> Participant<E, A> {
    /// Reports each new connection to a peer, and the delays of the network and the log, to the timeout backoff.
    pub(crate) async fn watch_connections(&self) -> Infallible {
        let record_reconnection = |bank| {
            let uptime = self.clock.get_uptime();
            self.clock.update_backoff(|backoff| backoff.record_reconnection(bank, uptime));
        };
        let watch_delays = async {
            let mut last_timeout = backoff::MIN_VIEW_TIMEOUT;
            loop {
                let round_trip = self.application.wait_for_quorum_round_trip().await;
                let timeout = backoff::compute_min_timeout(round_trip, self.log.get_last_sync_duration());
                if std::mem::replace(&mut last_timeout, timeout) != timeout {
                    self.clock.update_backoff(|backoff| backoff.set_min_timeout(timeout));
                }
            }
        };
        tokio::select! {
            biased;
            never = self.application.watch_connections(record_reconnection) => never,
            never = watch_delays => never,
        }
    }

    /// Runs an engine from the state in the log until the future is dropped. Unless `is_signer` is true, it only observes.
    pub(crate) async fn run_engine(&self, is_signer: bool) -> anyhow::Result<Infallible> {
        let state = self.log.read_state(VoteState::clone);
        let voters = Arc::new(Voters::new(self.get_committee(), state.get_epoch()));
        let scheme = match is_signer {
            true => {
                voters.create_signer(&self.config.signing_key).context("the consensus key is not in the committee")?
            }
            false => voters.verifier.clone(),
        };
        let floor = match state.finalization.as_ref().map(|artifact| voters.decode_artifact(artifact)).transpose()? {
            Some(EngineArtifact::Finalization(finalization)) => Floor::Finalized(finalization),
            _ => Floor::Genesis(sha256::Digest(self.get_root_digest(state.restart.as_ref()).0)),
        };
        let context = self.context.child(if is_signer { "signer" } else { "observer" });
        let context = EngineContext::new(context.with_attribute("epoch", voters.epoch), self.clock.clone());
        self.application.record_engine_start(voters.epoch);
        let adapter = Adapter { participant: self.clone(), voters, is_signer };
        let page_cache = CacheRef::new(NZU16!(1_012), NZUsize!(16));
        restore_journal(&context, &adapter, &state, page_cache.clone()).await?;

        let config = simplex::Config {
            scheme,
            elector: leaders::BankRotation(adapter.voters.keys.clone()),
            blocker: adapter.clone(),
            automaton: adapter.clone(),
            relay: adapter.clone(),
            reporter: adapter.clone(),
            track_historical_votes: true,
            strategy: commonware_parallel::Sequential,
            partition: JOURNAL_PARTITION.into(),
            mailbox_size: NZUsize!(1_024),
            epoch: Epoch::new(adapter.voters.epoch.0),
            floor,
            replay_buffer: JOURNAL_BUFFER_SIZE,
            write_buffer: JOURNAL_BUFFER_SIZE,
            page_cache,
            leader_timeout: LEADER_TIMEOUT,
            certification_timeout: NOTARIZATION_TIMEOUT,
            timeout_retry: VOTE_RETRY_INTERVAL,
            view_retention: ViewDelta::new(8),
            skip: SkipPolicy::Enabled { timeout: INACTIVITY_TIMEOUT, budget: SkipBudget::Participants },
            fetch_timeout: NonZeroDuration::new(FETCH_TIMEOUT).expect("FETCH_TIMEOUT is not zero"),
            fetch_retry_delay: FETCH_RETRY_DELAY,
            forward: ForwardPolicy::Disabled,
        };
        let [votes, certificates, resolver] =
            [EngineChannel::Votes, EngineChannel::Certificates, EngineChannel::Resolver].map(|channel| {
                let receiver = self.inbox.lock().open_channel(&adapter.voters, channel);
                (ChannelSender::new(adapter.clone(), channel), receiver)
            });
        let task = simplex::Engine::new(context.child("engine"), config).start(votes, certificates, resolver);
        commonware_runtime::Handle::select([task]).await?;
        bail!("the consensus engine stopped")
    }
}

/// Fills the engine's in-memory journal with the unfinalized artifacts of the log.
async fn restore_journal<E: Environment, A>(
    context: &EngineContext<E>,
    adapter: &Adapter<E, A>,
    state: &VoteState,
    page_cache: CacheRef,
) -> anyhow::Result<()> {
    let config = variable::Config {
        partition: JOURNAL_PARTITION.into(),
        compression: None,
        codec_config: adapter.voters.verifier.certificate_codec_config(),
        page_cache,
        write_buffer: JOURNAL_BUFFER_SIZE,
    };
    let mut journal = Journal::<_, EngineArtifact>::init(context.child("restoration"), config).await?;
    for artifact in state.list_unfinalized_artifacts().collect::<Vec<_>>() {
        // The engine replays a vote only if it can sign as that voter.
        if adapter.is_signer || !artifact.kind.is_vote() {
            (journal, _, _) = journal.append(artifact.round.view.0, &adapter.voters.decode_artifact(artifact)?).await?;
        }
    }
    journal.sync_all().await?;
    Ok(())
}
