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
    time::Duration,
};

use futures::StreamExt as _;
use septet_crypto::{BANK_COUNT, BankId, Digest, QUORUM};
use septet_link::Environment;
use septet_messages::validator::{EngineChannel, RestartEpoch, SignedRestart, View, VoteReport, VotingMode};

use crate::{
    Application, Participant, REPORT_POLL_INTERVAL,
    engine::Voters,
    log::{LogStatus, RETAINED_PEER_VOTE_COUNT, VoteState},
};

/// The ledger counts as stalled after this time without a new finalization, or at once if two peers do not vote.
/// A peer that has not answered within this time counts as not voting.
const STALL_TIMEOUT_MS: u64 = 750;

/// The end of a validator's time as an observer.
enum Transition {
    NonceFinalized,
    LogConfirmed,
    NewEpoch(Box<SignedRestart>),
}

impl<E: Environment, A: Application> Participant<E, A> {
    /// Runs the consensus engine, alternately as an observer and as a signer.
    pub(crate) async fn run_engines(&self) -> anyhow::Result<Infallible> {
        self.enter_newest_restart().await;
        loop {
            if let LogStatus::Sealed(consent) = self.log.read_state(|state| state.status.clone()) {
                self.agree_on_restart(consent).await?;
            }
            let mut value = Digest::default();
            self.context.child("rng").fill_bytes(&mut value.0);
            self.application.set_startup_nonce(value);
            self.application.set_voting_mode(VotingMode::Observing);
            let finalized_digest = self.log.read_state(|state| {
                let finalized_digest = state.finalization.as_ref().and_then(|finalization| finalization.block_digest);
                finalized_digest.unwrap_or_else(|| self.get_root_digest(state.restart.as_ref()))
            });
            // The finalization can include an own vote that is not synced yet.
            self.log.wait_until_durable().await;
            self.application.finalize_block(finalized_digest);
            let transition = tokio::select! {
                biased;
                result = self.run_engine(false) => return result,
                () = self.application.wait_for_startup_nonce() => Transition::NonceFinalized,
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
            self.application.set_voting_mode(VotingMode::Voting);
            tokio::select! {
                biased;
                () = self.application.wait_until_isolated() => tracing::warn!("not voting, because at most two peers are connected"),
                () = self.wait_until_log_is_outdated() => {}
                result = self.run_engine(true) => return result,
            }
        }
    }

    /// Returns if a peer shows a vote that the log lacks before the nonce is finalized. Only four peers have confirmed
    /// the log, and readiness needs the nonce in any case.
    async fn wait_until_log_is_outdated(&self) {
        let voters = Voters::new(self.get_committee(), self.log.read_state(VoteState::get_epoch));
        let check_reports = async {
            let mut reports = self.application.poll_vote_reports(REPORT_POLL_INTERVAL);
            while self.log.read_state(VoteState::is_complete) {
                if let Some((bank, report)) = reports.next().await {
                    self.compare_reported_votes(&voters, bank, &report);
                }
            }
        };
        tokio::select! {
            biased;
            () = self.application.wait_for_startup_nonce() => std::future::pending().await,
            () = check_reports => {}
        }
    }

    async fn check_vote_reports(&self) -> Transition {
        let epoch = self.log.read_state(VoteState::get_epoch);
        let voters = Voters::new(self.get_committee(), epoch);
        let mut reports = self.application.poll_vote_reports(REPORT_POLL_INTERVAL);
        let mut confirming_banks = BTreeSet::new();
        let (mut is_voting_by_bank, mut reported_view) = (BTreeMap::new(), View::ZERO);
        let start_ms = self.application.get_time_ms();
        let mut last_progress = (self.log.read_state(VoteState::get_finalized_view), start_ms);
        let has_timed_out = |time_ms| self.application.get_time_ms().abs_diff(time_ms) >= STALL_TIMEOUT_MS;
        loop {
            let Some((bank, report)) = reports.next().await else { continue };
            let report_epoch = report.restart.as_ref().map_or(RestartEpoch::default(), |restart| restart.plan.epoch);
            if report_epoch == epoch {
                reported_view = reported_view.max(self.apply_vote_report(&voters, bank, &report).unwrap_or_default());
                // Another observer only repeats what it was told.
                let timeout = Duration::from_millis(if report.is_voting { report.view_timeout_ms } else { 0 });
                self.clock.update_backoff(|backoff| backoff.adopt_peer_timeout(bank, timeout));
                is_voting_by_bank.insert(bank, report.is_voting);
                confirming_banks.extend(report.has_complete_log.then_some(bank));
            } else if let Some(restart) =
                report.restart.filter(|restart| report_epoch > epoch && restart.verify(&self.config.committees))
            {
                return Transition::NewEpoch(Box::new(restart));
            }
            let (view, is_complete) = self.log.read_state(|state| (state.get_finalized_view(), state.is_complete()));
            if view != last_progress.0 {
                last_progress = (view, self.application.get_time_ms());
            }
            // A peer that falsely claims not to vote could as well stop voting, so the claim gains it nothing.
            let voting_count = is_voting_by_bank.values().filter(|is_voting| **is_voting).count();
            let awaited_count = if has_timed_out(start_ms) { 0 } else { BANK_COUNT - 1 - is_voting_by_bank.len() };
            let lacks_quorum = voting_count + awaited_count < QUORUM;
            let has_applied_all_reports = view >= reported_view
                && self.application.list_connected_banks().all(|bank| is_voting_by_bank.contains_key(&bank));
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
}
