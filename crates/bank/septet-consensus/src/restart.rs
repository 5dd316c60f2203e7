//! The all-bank restart, for when fewer than five validators have a complete consensus log, and for the upgrade of
//! a log of format version 1.
//!
//! Every operator seals its log, which ends that validator's voting in the old epoch. The validators exchange their
//! highest notarizations, and all sign the highest of the seven as the root of a new epoch. That block extends every
//! finalized block, because five validators had logged a block's notarization before it could be finalized.
//! If all five logs are lost, it may not, and [`Application::prepare_restart_root`] replaces it with a certified checkpoint.

use std::collections::BTreeMap;

use futures::{Stream, StreamExt as _};
use septet_crypto::{BANK_COUNT, BankId, Digest, Signature};
use septet_link::Environment;
use septet_messages::validator::{
    RestartConsent, RestartEpoch, RestartPlan, SignedRestart, View, VoteReport, VotingMode,
};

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
    /// Waits until all seven banks have signed one plan for `consent.epoch`, and begins that epoch in the log.
    pub(super) async fn agree_on_restart(&self, consent: RestartConsent) -> anyhow::Result<()> {
        tracing::info!(epoch = %consent.epoch, "waiting until all seven banks agree to restart");
        self.set_voting_mode(VotingMode::Restarting);
        let mut reports = self.application.poll_vote_reports(REPORT_POLL_INTERVAL);
        let (root_digest, signature) = match consent.signed_root {
            Some(signed_root) => signed_root,
            None => match self.select_root(consent.epoch, &mut reports).await? {
                Some(root_digest) => self.sign_root(consent.epoch, root_digest),
                None => {
                    self.log.change_state(|state| state.status = LogStatus::Incomplete);
                    return Ok(());
                }
            },
        };
        let restart = self
            .collect_restart_signatures(RestartPlan { epoch: consent.epoch, root_digest }, signature, &mut reports)
            .await;
        tracing::info!(epoch = %consent.epoch, root = %root_digest, "all seven banks have signed the restart");
        self.log.change_state(|state| {
            *state = VoteState::new(LogStatus::Complete { after_view: View::ZERO }, Some(restart))
        });
        Ok(())
    }

    /// Returns the digest of the stored root, or `None` if this bank signed the restart with a lost disk.
    async fn select_root(
        &self,
        epoch: RestartEpoch,
        reports: &mut (impl Stream<Item = (BankId, Box<VoteReport>)> + Unpin),
    ) -> anyhow::Result<Option<Digest>> {
        let Some(logged_digest) = self.find_highest_notarization(epoch, reports).await else { return Ok(None) };
        let has_restarted =
            |(_, report): (BankId, Box<VoteReport>)| std::future::ready(self.has_restarted(&report, epoch));
        tokio::select! {
            biased;
            _ = reports.any(has_restarted) => Ok(None),
            root = self.application.prepare_restart_root(epoch, logged_digest) => root.map(Some),
        }
    }

    /// Returns whether `report` proves that all seven banks have signed a restart in `epoch` or a later one.
    fn has_restarted(&self, report: &VoteReport, epoch: RestartEpoch) -> bool {
        let committee = self.get_committee();
        report.restart.as_ref().is_some_and(|restart| restart.plan.epoch >= epoch && restart.verify(committee))
    }

    /// Returns the highest of the seven banks' notarized blocks, or `None` if the restart is complete already.
    async fn find_highest_notarization(
        &self,
        epoch: RestartEpoch,
        reports: &mut (impl Stream<Item = (BankId, Box<VoteReport>)> + Unpin),
    ) -> Option<Digest> {
        let own_report = Box::new(self.create_vote_report(self.config.bank, false).await);
        let mut reports = futures::stream::iter([(self.config.bank, own_report)]).chain(reports);
        let mut candidates = BTreeMap::new();
        loop {
            let Some((bank, report)) = reports.next().await else { continue };
            if self.has_restarted(&report, epoch) {
                return None;
            }
            // A bank that has withdrawn its consent can vote again, so only its last report counts.
            let has_consent = report.restart_consent.is_some_and(|consent| consent.epoch == epoch);
            let candidate = has_consent.then(|| self.verify_candidate(&report)).flatten();
            let Some(candidate) = candidate.filter(|candidate| candidate.epoch < epoch) else {
                candidates.remove(&bank);
                continue;
            };
            if candidates.insert(bank, candidate).is_none() {
                tracing::info!(%bank, view = %candidate.view, "a bank agrees to restart");
            }
            if candidates.len() == BANK_COUNT {
                return candidates.into_values().max().map(|highest| highest.digest);
            }
        }
    }

    fn verify_candidate(&self, report: &VoteReport) -> Option<RootCandidate> {
        let epoch = match &report.restart {
            Some(restart) => restart.verify(self.get_committee()).then_some(restart.plan.epoch)?,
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

    /// Signs `root_digest` as the only root of `epoch`.
    fn sign_root(&self, epoch: RestartEpoch, root_digest: Digest) -> (Digest, Signature) {
        let signature = self
            .config
            .signing_key
            .sign(&RestartPlan { epoch, root_digest }.compute_signed_digest(self.get_committee()));
        let consent = RestartConsent { epoch, signed_root: Some((root_digest, signature)) };
        self.log.change_state(|state| state.status = LogStatus::Sealed(consent));
        (root_digest, signature)
    }

    async fn collect_restart_signatures(
        &self,
        plan: RestartPlan,
        own_signature: Signature,
        reports: &mut (impl Stream<Item = (BankId, Box<VoteReport>)> + Unpin),
    ) -> SignedRestart {
        let mut restart = SignedRestart { plan, signatures: [own_signature; BANK_COUNT] };
        let mut has_logged_conflict = false;
        let committee = self.get_committee();
        let signed_digest = plan.compute_signed_digest(committee);
        let mut next_log_time = self.context.current() + RESTART_LOG_INTERVAL;
        while !restart.verify(committee) {
            if self.context.current() >= next_log_time {
                let banks = BankId::ALL.into_iter().filter(|&bank| {
                    !committee.get_bank(bank).consensus_key.verify(&signed_digest, &restart.signatures[bank.to_index()])
                });
                tracing::warn!(banks = ?Vec::from_iter(banks.map(|bank| bank.get())), "the restart waits for the signatures of these banks, whose logs name the cause");
                next_log_time = self.context.current() + RESTART_LOG_INTERVAL;
            }
            let Some((bank, report)) = reports.next().await else { continue };
            if let Some(RestartConsent { epoch, signed_root: Some((root_digest, _)) }) = report.restart_consent
                && epoch == plan.epoch
                && root_digest != plan.root_digest
                && !std::mem::replace(&mut has_logged_conflict, true)
            {
                tracing::error!(%bank, "a bank has signed another root; repeat the restart with a higher epoch");
            }
            let completed = report.restart.filter(|completed| completed.plan == plan);
            let pending =
                report.restart_consent.and_then(|consent| consent.signed_root).map(|(_, signature)| signature);
            if let Some(signature) = completed.map(|completed| completed.signatures[bank.to_index()]).or(pending) {
                restart.signatures[bank.to_index()] = signature;
            }
        }
        restart
    }
}
