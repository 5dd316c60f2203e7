//! The all-bank restart, for when fewer than five validators have a complete consensus log, and for the upgrade of
//! a log of format version 1.
//!
//! Every operator seals its log, which ends that validator's voting in the old epoch. The validators exchange their
//! highest notarizations, and all sign the highest of the seven as the root of a new epoch. That block extends every
//! finalized block, because five validators had logged a block's notarization before it could be finalized.
//! If all five logs are lost, it may not, and [`Application::prepare_restart_root`] replaces it with a certified checkpoint.
//!
//! The seven signatures form a link of the committee chain. A validator votes in the new epoch only once it has started
//! again with that link, because the link determines what it signs for a checkpoint.

use std::collections::BTreeMap;

use futures::StreamExt as _;
use septet_crypto::{BANK_COUNT, BankId, Digest, Signature};
use septet_ledger::{CertifiedRestart, Restart};
use septet_link::Environment;
use septet_messages::validator::{RestartConsent, RestartEpoch, SignedRestart, View, VoteReport, VotingMode};

use crate::{
    Application, Participant, REPORT_POLL_INTERVAL, RESTART_LOG_INTERVAL,
    engine::Voters,
    log::{LogStatus, VoteState},
};

/// A notarized block, ordered by recency.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct RootCandidate {
    epoch: RestartEpoch,
    view: View,
    digest: Digest,
}

impl<E: Environment, A: Application> Participant<E, A> {
    /// Begins the epoch of the chain's newest restart in the log, unless the log has reached it or is sealed for a later one.
    ///
    /// It never returns if the chain lacks the log's restart, since the validator would sign as if there had been none.
    pub(super) async fn enter_newest_restart(&self) {
        let committees = &self.config.committees;
        let (status, logged) = self.log.read_state(|state| (state.status.clone(), state.restart.clone()));
        if logged.as_ref().is_some_and(|restart| !restart.verify(committees)) {
            tracing::warn!("waiting for a restart of the ledger that the consensus log has already passed");
            return std::future::pending().await;
        }
        let is_new = |newest: &SignedRestart| logged.is_none_or(|logged| logged.plan.epoch < newest.plan.epoch);
        let Some(restart) = SignedRestart::find_newest(committees).filter(is_new) else { return };
        let status = match status {
            LogStatus::Sealed(consent) if consent.epoch > restart.plan.epoch => return,
            // Only the log that has signed the restart shows that the validator has not voted since.
            LogStatus::Sealed(RestartConsent { signed_restart: Some(signed), .. })
                if Some(signed.0.compute_id()) == committees.get_restart_id() =>
            {
                LogStatus::Complete { after_view: View::ZERO }
            }
            _ => LogStatus::Incomplete,
        };
        self.log.change_state(|state| *state = VoteState::new(status, Some(restart)));
    }

    /// Waits until all seven banks have signed one restart for `consent.epoch`, publishes it, and then waits for the end of
    /// the process. Returns if that epoch has begun already.
    pub(super) async fn agree_on_restart(&self, consent: RestartConsent) -> anyhow::Result<()> {
        tracing::info!(epoch = %consent.epoch, "waiting until all seven banks agree to restart");
        self.application.set_voting_mode(VotingMode::Restarting);
        let (restart, signature) = match consent.signed_restart.clone() {
            Some(signed) => *signed,
            None => match self.create_restart(&consent).await? {
                Some(restart) => self.sign_restart(consent, restart),
                None => {
                    self.log.change_state(|state| state.status = LogStatus::Incomplete);
                    return Ok(());
                }
            },
        };
        // A peer can complete the restart from this signature only once it is durable, and so must this validator.
        self.log.wait_until_durable().await;
        let certified = self.collect_restart_signatures(restart, signature).await;
        let Restart { restart_epoch, root_height, .. } = certified.restart;
        tracing::info!(epoch = restart_epoch, %root_height, "all seven banks have signed the restart");
        self.application.publish_restart(certified)?;
        std::future::pending().await
    }

    /// Returns the restart from the stored root, or `None` if this bank has signed one for the epoch with a lost disk.
    async fn create_restart(&self, consent: &RestartConsent) -> anyhow::Result<Option<Restart>> {
        let (epoch, committees) = (consent.epoch, &self.config.committees);
        let create_restart = async {
            let candidates = self.collect_consents(epoch, true).await.into_iter().map(|(candidate, _)| candidate);
            let logged_digest = candidates.max().expect("there are seven banks").digest;
            let root = self.application.prepare_restart_root(consent, logged_digest).await?;
            // An operator who has replaced a disk meanwhile has agreed again, at another time.
            let mut times_ms =
                Vec::from_iter(self.collect_consents(epoch, false).await.into_iter().map(|(_, time_ms)| time_ms));
            times_ms.sort_unstable();
            Ok(Some(Restart {
                ledger_id: self.get_committee().get_ledger_id(),
                committee_epoch: self.get_committee().get_epoch(),
                previous_id: committees.get_restart_id(),
                restart_epoch: epoch.0,
                time_ms: times_ms[BANK_COUNT / 2].max(committees.get_restart_time_ms() + 1),
                root_digest: root.digest,
                root_height: root.height,
                block_times_ms: root.block_times_ms,
                first_uncertain_sequence: root.first_uncertain_sequence,
            }))
        };
        let has_restarted = |(_, report): (BankId, Box<VoteReport>)| {
            std::future::ready(
                report.restart.is_some_and(|restart| restart.plan.epoch >= epoch && restart.verify(committees)),
            )
        };
        tokio::select! {
            biased;
            _ = self.application.poll_vote_reports(REPORT_POLL_INTERVAL).any(has_restarted) => Ok(None),
            restart = create_restart => restart,
        }
    }

    /// Waits until all seven banks agree to restart in `epoch`, and returns each one's highest notarized block and the
    /// time of its consent. It logs each bank if `is_logged` is true.
    async fn collect_consents(&self, epoch: RestartEpoch, is_logged: bool) -> Vec<(RootCandidate, u64)> {
        let own_report = Box::new(self.create_vote_report(self.config.bank, false).await);
        let peer_reports = self.application.poll_vote_reports(REPORT_POLL_INTERVAL);
        let mut reports = futures::stream::iter([(self.config.bank, own_report)]).chain(peer_reports);
        let mut consents = BTreeMap::new();
        while consents.len() < BANK_COUNT {
            let Some((bank, report)) = reports.next().await else { continue };
            // A bank that has withdrawn its consent can vote again, so only its last report counts.
            let consent = report.restart_consent.as_ref().filter(|consent| consent.epoch == epoch);
            let consent = consent.and_then(|consent| Some((self.verify_candidate(&report)?, consent.time_ms)));
            let Some((candidate, time_ms)) = consent.filter(|(candidate, _)| candidate.epoch < epoch) else {
                consents.remove(&bank);
                continue;
            };
            if consents.insert(bank, (candidate, time_ms)).is_none() && is_logged {
                tracing::info!(%bank, view = %candidate.view, "a bank agrees to restart");
            }
        }
        consents.into_values().collect()
    }

    fn verify_candidate(&self, report: &VoteReport) -> Option<RootCandidate> {
        let epoch = match &report.restart {
            Some(restart) => restart.verify(&self.config.committees).then_some(restart.plan.epoch)?,
            None => RestartEpoch::default(),
        };
        let Some(bytes) = &report.highest_block_certificate else {
            return Some(RootCandidate {
                epoch,
                view: View::ZERO,
                digest: self.get_root_digest(report.restart.as_ref()),
            });
        };
        let certificate =
            Voters::new(self.get_committee(), epoch).verify_certificate(&mut self.context.child("rng"), bytes)?;
        Some(RootCandidate { epoch, view: certificate.round.view, digest: certificate.block_digest? })
    }

    /// Signs `restart` as the only one of its epoch.
    fn sign_restart(&self, consent: RestartConsent, restart: Restart) -> (Restart, Signature) {
        let signed = (restart.clone(), self.config.signing_key.sign(&restart.compute_id()));
        let consent = RestartConsent { signed_restart: Some(Box::new(signed.clone())), ..consent };
        self.log.change_state(|state| state.status = LogStatus::Sealed(consent));
        signed
    }

    async fn collect_restart_signatures(&self, restart: Restart, own_signature: Signature) -> CertifiedRestart {
        let (id, committee) = (restart.compute_id(), self.get_committee());
        let mut reports = self.application.poll_vote_reports(REPORT_POLL_INTERVAL);
        let mut signatures = BTreeMap::from([(self.config.bank, own_signature)]);
        let mut has_logged_conflict = false;
        let mut next_log_time = self.context.current() + RESTART_LOG_INTERVAL;
        while signatures.len() < BANK_COUNT {
            if self.context.current() >= next_log_time {
                let banks = BankId::ALL.into_iter().filter(|bank| !signatures.contains_key(bank));
                tracing::warn!(banks = ?Vec::from_iter(banks.map(|bank| bank.get())), "the restart waits for the signatures of these banks, whose logs name the cause");
                next_log_time = self.context.current() + RESTART_LOG_INTERVAL;
            }
            let Some((bank, report)) = reports.next().await else { continue };
            let signed = report.restart_consent.and_then(|consent| consent.signed_restart);
            let Some((other, signature)) = signed.map(|signed| *signed) else { continue };
            if committee.get_bank(bank).consensus_key.verify(&id, &signature) {
                signatures.insert(bank, signature);
            } else if other.restart_epoch == restart.restart_epoch && !std::mem::replace(&mut has_logged_conflict, true)
            {
                tracing::error!(%bank, "a bank has signed another root; repeat the restart with a higher epoch");
            }
        }
        CertifiedRestart { restart, signatures: BankId::ALL.map(|bank| signatures[&bank]) }
    }
}
