//! The all-bank restart, for when fewer than five validators have a complete consensus log, and for the upgrade of
//! a log of format version 1.
//!
//! Every operator seals its log, which ends that validator's voting in the old epoch. The validators exchange their
//! highest notarizations, and all sign the highest of the seven as the root of a new epoch. That block extends every
//! finalized block, because five validators had logged a block's notarization before it could be finalized.
//! If all five logs are lost, a certified checkpoint can be higher, and then the root stands for that checkpoint.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use anyhow::ensure;
use futures::{Stream, StreamExt as _};
use septet_crypto::{BANK_COUNT, BankId, Digest, Signature};
use septet_ledger::{Checkpoint, Height};
use septet_link::Environment;
use septet_messages::validator::{
    Block, Request, Response, RestartConsent, RestartEpoch, RestartPlan, SignedRestart, View, VoteReport, VotingMode,
};

use super::{HashedBlock, Orderer, startup::REPORT_POLL_INTERVAL};
use crate::validator::{
    consensus::Voters,
    log::{LogStatus, VoteState},
};

/// Time after the seventh consent in which the validators certify the blocks that three stores hold.
const CERTIFICATION_DELAY: Duration = Duration::from_secs(2);
const SIGNATURE_RESEND_INTERVAL: Duration = Duration::from_millis(500);
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(10);

/// A notarized block, ordered by recency.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct RootCandidate {
    epoch: RestartEpoch,
    view: View,
    digest: Digest,
}

impl<E: Environment> Orderer<E> {
    /// Waits until all seven banks have signed one plan for `consent.epoch`, and begins that epoch in the log.
    pub(super) async fn agree_on_restart(&self, consent: RestartConsent) -> anyhow::Result<()> {
        tracing::info!(epoch = %consent.epoch, "waiting until all seven banks agree to restart");
        self.progress.set_mode(VotingMode::Restarting);
        let mut reports = self.peers.poll_peers(&self.context, Request::GetVoteReport, REPORT_POLL_INTERVAL);
        let (root_digest, signature) = match consent.signed_root {
            Some(signed_root) => signed_root,
            None => match self.select_root(consent.epoch, &mut reports).await? {
                Some(root_digest) => self.sign_root(consent.epoch, root_digest).await?,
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

    /// Returns the highest of the seven banks' blocks, or `None` if this bank signed the restart with a lost disk.
    async fn select_root(
        &self,
        epoch: RestartEpoch,
        reports: &mut (impl Stream<Item = (BankId, Response)> + Unpin),
    ) -> anyhow::Result<Option<Digest>> {
        self.progress.set_certification_pending(true);
        let own_report = Response::VoteReport(Box::new(self.create_vote_report(self.config.bank).await));
        let mut reports = futures::stream::iter([(self.config.bank, own_report)]).chain(reports);
        let mut candidates = BTreeMap::new();
        loop {
            let Some((bank, Response::VoteReport(report))) = reports.next().await else { continue };
            if report
                .restart
                .as_ref()
                .is_some_and(|restart| restart.plan.epoch >= epoch && restart.verify(self.config.get_committee()))
            {
                self.progress.set_certification_pending(false);
                return Ok(None);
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
                return Ok(candidates.into_values().max().map(|highest| highest.digest));
            }
        }
    }

    /// Returns whether the own log has a notarized block at or above the store's height.
    fn is_store_covered_by_log(&self) -> bool {
        let digest = self.log.read_state(|state| state.find_highest_block_certificate()?.block_digest);
        let height = digest.and_then(|digest| Some(self.chain.lock().get_block(&digest)?.height));
        height >= Some(self.progress.read().executed_height)
    }

    fn verify_candidate(&self, report: &VoteReport) -> Option<RootCandidate> {
        let epoch = match &report.restart {
            Some(restart) => restart.verify(self.config.get_committee()).then_some(restart.plan.epoch)?,
            None => RestartEpoch::default(),
        };
        let Some(bytes) = &report.highest_block_certificate else {
            return Some(RootCandidate {
                epoch,
                view: View::ZERO,
                digest: self.get_root_digest(report.restart.as_ref()),
            });
        };
        let certificate = Voters::new(self.config.get_committee(), epoch)
            .verify_certificate(&mut self.context.child("rng"), bytes)?;
        Some(RootCandidate { epoch, view: certificate.round.view, digest: certificate.block_digest? })
    }

    /// Repeatedly sends this bank's signatures of the uncertified checkpoints that it or three banks have stored.
    async fn certify_stored_checkpoints(&self) -> anyhow::Result<Infallible> {
        loop {
            if !self.is_store_covered_by_log() {
                self.certifier.sign_stored_checkpoints().await?;
            }
            self.certifier.cosign_stored_checkpoints();
            self.context.sleep(SIGNATURE_RESEND_INTERVAL).await;
        }
    }

    /// Returns the highest checkpoint for which any of the seven banks has a certificate.
    ///
    /// Each bank answers only [`CERTIFICATION_DELAY`] after it has received the seventh consent.
    async fn find_highest_checkpoint(&self) -> anyhow::Result<Option<Checkpoint>> {
        self.context.sleep(CERTIFICATION_DELAY).await;
        self.progress.set_certification_pending(false);
        let fetch_certificate = |bank| async move {
            loop {
                match self.peers.call_peer(bank, Request::GetCertifiedCheckpoint, CHECKPOINT_TIMEOUT).await {
                    Some(Response::CertifiedCheckpoint(certified)) => return certified,
                    _ => self.context.sleep(REPORT_POLL_INTERVAL).await,
                }
            }
        };
        let peers = BankId::ALL.into_iter().filter(|&bank| bank != self.config.bank);
        let fetches = Vec::from_iter(peers.map(fetch_certificate));
        for certified in futures::future::join_all(fetches).await.into_iter().flatten() {
            if certified.verify(&self.config.get_current_committee()).is_ok() {
                self.progress.raise_peer_certified(certified);
            }
        }
        Ok(self.progress.read().get_highest_certified().map(|certified| certified.checkpoint))
    }

    /// Removes the store's blocks above `height`. No log and no certificate covers them, so no peer could verify them.
    async fn discard_blocks_above(&self, height: Height) -> anyhow::Result<()> {
        let progress = self.progress.read().clone();
        let executed_height = progress.executed_height;
        if executed_height > height {
            ensure!(
                progress.certified.is_some(),
                "cannot restart: the highest block in any consensus log or certificate has height {height}, but height {executed_height} has been executed and this ledger store has no certificate; restore another copy of it"
            );
            self.progress.set_rollback_height(Some(height));
            self.progress.wait_until(|progress| progress.rollback_height.is_none().then_some(())).await;
        }
        Ok(())
    }

    /// Signs the notarized block `logged_digest` as the root, or a certified checkpoint if that is higher or later.
    async fn sign_root(&self, epoch: RestartEpoch, logged_digest: Digest) -> anyhow::Result<(Digest, Signature)> {
        let mut root = self.obtain_blocks(logged_digest, 1).await.remove(0);
        let highest_checkpoint = tokio::select! {
            biased;
            result = self.find_highest_checkpoint() => result?,
            result = self.certify_stored_checkpoints() => match result? {},
        };
        // Block time never decreases along a chain, so a block with an earlier time does not extend the checkpoint.
        if let Some(checkpoint) = highest_checkpoint
            && (checkpoint.height > root.height || checkpoint.time_ms > root.time_ms)
        {
            let height = checkpoint.height;
            tracing::warn!(%height, "restarting from a certified checkpoint above every consensus log, once this bank has its blocks");
            self.progress.wait_until(|progress| (progress.executed_height >= height).then_some(())).await;
            root = HashedBlock::new(Arc::new(Block::create_restart_root(&checkpoint)));
        }
        self.discard_blocks_above(root.height).await?;
        let root_digest = root.digest;
        self.store_block(&root);
        let signature = self
            .config
            .signing_key
            .sign(&RestartPlan { epoch, root_digest }.compute_signed_digest(self.config.get_committee()));
        let consent = RestartConsent { epoch, signed_root: Some((root_digest, signature)) };
        self.log.change_state(|state| state.status = LogStatus::Sealed(consent));
        Ok((root_digest, signature))
    }

    async fn collect_restart_signatures(
        &self,
        plan: RestartPlan,
        own_signature: Signature,
        reports: &mut (impl Stream<Item = (BankId, Response)> + Unpin),
    ) -> SignedRestart {
        let mut restart = SignedRestart { plan, signatures: [own_signature; BANK_COUNT] };
        let mut has_logged_conflict = false;
        while !restart.verify(self.config.get_committee()) {
            let Some((bank, Response::VoteReport(report))) = reports.next().await else { continue };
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
