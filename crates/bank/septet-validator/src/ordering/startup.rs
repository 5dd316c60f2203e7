//! Decides when a validator may vote.
//!
//! Its log, or the whole process, may have been restored from a snapshot. It therefore observes after a start and after
//! it has lost all but two connections, until one of two conditions holds:
//!
//! 1. A block with a new nonce is finalized and executed. That block's view ended after the nonce was drawn, so this
//!    bank has not entered a later view. It withholds the notarize votes that it may have sent ahead.
//! 2. The ledger is stalled, the log is complete, and four peers with complete logs show no vote that the log lacks.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use futures::StreamExt as _;
use septet_crypto::{BANK_COUNT, BankId, Digest, QUORUM};
use septet_ledger::Height;
use septet_link::{Environment, run_blocking, run_with_timeout};
use septet_messages::validator::{
    EngineChannel, PeerMessage, Request, Response, RestartEpoch, SignedRestart, View, VoteReport, VotingMode,
};
use septet_store::StoreError;

use super::{HashedBlock, Orderer};
use crate::{
    consensus::{Voters, run_engine},
    log::{LogStatus, RETAINED_PEER_VOTE_COUNT, VoteState},
};

pub(super) const REPORT_POLL_INTERVAL: Duration = Duration::from_millis(100);
const NONCE_RESEND_INTERVAL: Duration = Duration::from_millis(100);
/// The ledger counts as stalled after this time without a new finalization, or at once if two peers do not vote.
/// A peer that has not answered within this time counts as not voting.
const STALL_TIMEOUT_MS: u64 = 750;

/// The value whose finalization lets this validator vote.
#[derive(Default)]
pub(super) struct StartupNonce {
    pub value: Digest,
    /// The store's height when `value` was drawn. Every block that holds `value` is higher, unless the store has diverged.
    pub stored_height: Height,
    /// The finalized block that holds `value`.
    pub block: Option<Arc<HashedBlock>>,
}

/// The end of a validator's time as an observer.
enum Transition {
    NonceFinalized,
    LogConfirmed,
    NewEpoch(Box<SignedRestart>),
}

impl<E: Environment> Orderer<E> {
    /// Runs the consensus engine, alternately as an observer and as a signer.
    pub async fn run_consensus(self: Arc<Self>) -> anyhow::Result<Infallible> {
        loop {
            if let LogStatus::Sealed(consent) = self.log.read_state(|state| state.status.clone()) {
                self.agree_on_restart(consent).await?;
            }
            let mut value = Digest::default();
            self.context.child("rng").fill_bytes(&mut value.0);
            let stored_height = self.progress.read().executed_height;
            self.nonce.update(|nonce| *nonce = StartupNonce { value, stored_height, block: None });
            // This bank may be the leader when it starts to vote.
            self.receive_nonce(self.config.bank, value);
            self.progress.set_mode(VotingMode::Observing);
            let finalized_digest = self.log.read_state(|state| {
                let finalized_digest = state.finalization.as_ref().and_then(|finalization| finalization.block_digest);
                finalized_digest.unwrap_or_else(|| self.get_root_digest(state.restart.as_ref()))
            });
            // The finalization can include an own vote that is not synced yet.
            self.log.wait_until_durable().await;
            self.finalize_block(finalized_digest);
            let transition = tokio::select! {
                biased;
                result = run_engine(self.clone(), false) => return result,
                () = self.wait_for_nonce() => Transition::NonceFinalized,
                transition = self.check_vote_reports() => transition,
            };
            match transition {
                Transition::NewEpoch(restart) => {
                    self.log.change_state(|state| *state = VoteState::new(LogStatus::Incomplete, Some(*restart)));
                    continue;
                }
                Transition::NonceFinalized => {
                    tracing::info!("voting, because the startup nonce is finalized");
                    self.log.change_state(|state| {
                        state.status = LogStatus::Complete { after_view: state.get_finalized_view() }
                    });
                    // A bank that has reported readiness must be able to vote from its log after a power loss.
                    self.log.wait_until_durable().await;
                }
                Transition::LogConfirmed => tracing::info!("voting, because four peers confirm the consensus log"),
            }
            self.progress.set_first_epoch(self.log.read_state(VoteState::get_epoch) == RestartEpoch::default());
            self.progress.set_mode(VotingMode::Voting);
            tokio::select! {
                biased;
                () = self.peers.wait_until_isolated() => tracing::warn!("not voting, because at most two peers are connected"),
                () = self.wait_until_log_is_outdated() => {}
                result = run_engine(self.clone(), true) => return result,
            }
        }
    }

    /// Lets the validator become ready once its store has the block with the startup nonce, or a later finalized one.
    ///
    /// State transfer accepts any certified blocks, including those that an all-bank restart has lost.
    pub async fn confirm_store(self: Arc<Self>) -> anyhow::Result<Infallible> {
        let mut block = self.nonce.wait_until(|nonce| nonce.block.clone()).await;
        let nonce_height = block.height;
        loop {
            let (height, reader) = (block.height, self.certifier.get_reader().clone());
            self.progress.wait_until(|progress| (progress.executed_height >= height).then_some(())).await;
            match run_blocking(&self.context, move || reader.get_checkpoint(height)).await {
                Ok(Some(own)) if own.time_ms == block.time_ms => self.progress.set_nonce_height(nonce_height),
                Ok(Some(_)) => self.faults.halt_bank(format!(
                    "a new block was finalized at height {height}, where the ledger store has another"
                )),
                // An installed snapshot has skipped the block.
                Ok(None) | Err(StoreError::HistoryUnavailable { .. } | StoreError::DamagedHistory { .. }) => {
                    block = self
                        .chain
                        .wait_until(|chain| chain.get_finalized_tip().filter(|tip| tip.height > height).cloned())
                        .await;
                    continue;
                }
                Err(error) => return Err(error.into()),
            }
            return std::future::pending().await;
        }
    }

    async fn wait_for_nonce(&self) {
        let block = loop {
            if let Some(block) = self.nonce.lock().block.clone() {
                break block;
            }
            let nonce = self.nonce.lock().value;
            self.peers.broadcast_messages([PeerMessage::Nonce(nonce)]);
            let finalization = self.nonce.wait_until(|nonce| nonce.block.as_ref().map(drop));
            run_with_timeout(&self.context, NONCE_RESEND_INTERVAL, finalization).await;
        };
        // The nonce's block must be at or below a finalization, which rules out a nullification earlier in its term.
        let view = block.get_round().unwrap_or_default().view;
        self.monitor.wait_until(|monitor| (monitor.finalized_view >= view).then_some(())).await;
        self.progress.wait_until(|progress| (progress.executed_height >= block.height).then_some(())).await;
    }

    /// Returns if a peer shows a vote that the log lacks before the nonce is finalized. Only four peers have confirmed
    /// the log, and readiness needs the nonce in any case.
    async fn wait_until_log_is_outdated(&self) {
        let voters = Voters::new(self.config.get_committee(), self.log.read_state(VoteState::get_epoch));
        let check_reports = async {
            let mut reports = self.peers.poll_peers(&self.context, Request::GetVoteReport, REPORT_POLL_INTERVAL);
            while self.log.read_state(VoteState::is_complete) {
                if let Some((bank, Response::VoteReport(report))) = reports.next().await {
                    self.compare_reported_votes(&voters, bank, &report);
                }
            }
        };
        tokio::select! {
            biased;
            () = self.wait_for_nonce() => std::future::pending().await,
            () = check_reports => {}
        }
    }

    async fn check_vote_reports(&self) -> Transition {
        let epoch = self.log.read_state(VoteState::get_epoch);
        let voters = Voters::new(self.config.get_committee(), epoch);
        let mut reports = self.peers.poll_peers(&self.context, Request::GetVoteReport, REPORT_POLL_INTERVAL);
        let mut confirming_banks = BTreeSet::new();
        let (mut is_voting_by_bank, mut reported_view) = (BTreeMap::new(), View::ZERO);
        let start_ms = self.get_time_ms();
        let mut last_progress = (self.log.read_state(VoteState::get_finalized_view), start_ms);
        let has_timed_out = |time_ms| self.get_time_ms().abs_diff(time_ms) >= STALL_TIMEOUT_MS;
        loop {
            let Some((bank, Response::VoteReport(report))) = reports.next().await else { continue };
            let report_epoch = report.restart.as_ref().map_or(RestartEpoch::default(), |restart| restart.plan.epoch);
            if report_epoch == epoch {
                reported_view = reported_view.max(self.apply_vote_report(&voters, bank, &report).unwrap_or_default());
                // Another observer only repeats what it was told.
                let timeout = Duration::from_millis(if report.is_voting { report.view_timeout_ms } else { 0 });
                self.engine_clock.update_backoff(|backoff| backoff.adopt_peer_timeout(bank, timeout));
                is_voting_by_bank.insert(bank, report.is_voting);
                confirming_banks.extend(report.has_complete_log.then_some(bank));
            } else if let Some(restart) =
                report.restart.filter(|restart| report_epoch > epoch && restart.verify(self.config.get_committee()))
            {
                return Transition::NewEpoch(Box::new(restart));
            }
            let (view, is_complete) = self.log.read_state(|state| (state.get_finalized_view(), state.is_complete()));
            if view != last_progress.0 {
                last_progress = (view, self.get_time_ms());
            }
            // A peer that falsely claims not to vote could as well stop voting, so the claim gains it nothing.
            let voting_count = is_voting_by_bank.values().filter(|is_voting| **is_voting).count();
            let awaited_count = if has_timed_out(start_ms) { 0 } else { BANK_COUNT - 1 - is_voting_by_bank.len() };
            let lacks_quorum = voting_count + awaited_count < QUORUM;
            let has_applied_all_reports = view >= reported_view
                && self.peers.list_connected_banks().all(|bank| is_voting_by_bank.contains_key(&bank));
            let is_stalled = (lacks_quorum && has_applied_all_reports) || has_timed_out(last_progress.1);
            if is_stalled && is_complete && confirming_banks.len() + 1 >= QUORUM {
                return Transition::LogConfirmed;
            }
        }
    }

    /// Passes the peer's finalization to the engine, and compares its report with the log.
    ///
    /// Returns the view of that finalization, if it is valid.
    fn apply_vote_report(&self, voters: &Voters, bank: BankId, report: &VoteReport) -> Option<View> {
        if let Some(finalization) = report.finalization.clone() {
            self.inbox.lock().deliver_message(self.context.current(), bank, EngineChannel::Certificates, finalization);
        }
        self.compare_reported_votes(voters, bank, report);
        Some(voters.verify_certificate(&mut self.context.child("rng"), report.finalization.as_ref()?)?.round.view)
    }

    /// Marks the log as incomplete if it lacks a vote of this bank that `bank` reports.
    fn compare_reported_votes(&self, voters: &Voters, bank: BankId, report: &VoteReport) {
        let mut rng = self.context.child("rng");
        for bytes in report.caller_votes.iter().take(RETAINED_PEER_VOTE_COUNT) {
            if let Some(vote) = voters.verify_vote(&mut rng, self.config.bank, bytes)
                && self.log.read_state(|state| state.lacks_vote(&vote))
            {
                tracing::warn!(%bank, view = %vote.round.view, "the consensus log is outdated: a peer holds a vote that it lacks");
                self.log.change_state(|state| state.status = LogStatus::Incomplete);
            }
        }
    }

    /// Returns the durable consensus state, with the last votes of `caller`.
    pub async fn create_vote_report(&self, caller: BankId) -> VoteReport {
        let is_voting = self.progress.read().mode == VotingMode::Voting;
        let view_timeout_ms = self.engine_clock.get_view_timeout().as_millis() as u64;
        let report = self.log.read_state(|state| VoteReport {
            committee_epoch: self.config.get_committee_epoch(),
            is_voting,
            view_timeout_ms,
            restart: state.restart.clone(),
            has_complete_log: state.is_complete(),
            caller_votes: state.get_peer_votes(caller).iter().cloned().collect(),
            finalization: state.finalization.as_ref().map(|artifact| artifact.bytes.clone()),
            highest_block_certificate: state.find_highest_block_certificate().map(|artifact| artifact.bytes.clone()),
            restart_consent: if let LogStatus::Sealed(consent) = state.status { Some(consent) } else { None },
        });
        self.log.wait_until_durable().await;
        report
    }
}
