//! Finds the highest checkpoint that the ledger stores can prove in an all-bank restart.
//!
//! A sealed validator's store grows only to certified heights. The result therefore depends on the seven stores alone,
//! and not on the time at which a bank reads their reports.

use std::{collections::BTreeMap, sync::Arc};

use futures::StreamExt as _;
use septet_consensus::{REPORT_POLL_INTERVAL, RESTART_LOG_INTERVAL};
use septet_crypto::{BANK_COUNT, BankId, MAX_FAULTY_BANKS};
use septet_ledger::{BankSignatures, CertifiedCheckpoint, Checkpoint, Height};
use septet_link::{Environment, run_blocking};
use septet_messages::validator::{Request, Response, StoreReport};
use septet_store::StoreError;

use super::Orderer;

type StoreReports = BTreeMap<BankId, StoreReport>;

/// Returns the highest checkpoint that three banks have signed, with all its signatures.
///
/// One signer is honest, and the first honest signer had the block in its store, which holds only final blocks.
fn find_final_checkpoint(reports: &StoreReports) -> Option<CertifiedCheckpoint> {
    let collect_signatures = |&(checkpoint, _): &(Checkpoint, _)| {
        let find_signature = |(&bank, report): (&BankId, &StoreReport)| {
            let signed = report.signed_checkpoints.iter().find(|(signed, _)| *signed == checkpoint);
            signed.map(|&(_, signature)| (bank, signature))
        };
        let signatures = BankSignatures::from_iter(reports.iter().filter_map(find_signature));
        (signatures.0.len() > MAX_FAULTY_BANKS).then_some(CertifiedCheckpoint { checkpoint, signatures })
    };
    let candidates = reports.values().flat_map(|report| &report.signed_checkpoints).filter_map(collect_signatures);
    candidates.max_by_key(|candidate| candidate.checkpoint.height)
}

impl<E: Environment> Orderer<E> {
    /// Returns this bank's report, with signatures of its uncertified checkpoints at `heights`.
    pub async fn create_store_report(&self, mut heights: Vec<Height>) -> anyhow::Result<StoreReport> {
        let (progress, reader) = (self.progress.read().clone(), self.certifier.get_reader().clone());
        heights.retain(|&height| height > progress.get_certified_height());
        let read_checkpoints = move || Vec::from_iter(heights.into_iter().map(|height| reader.get_checkpoint(height)));
        let mut checkpoints = Vec::from_iter(progress.cosigned_checkpoint.as_deref().copied());
        for result in run_blocking(&self.context, read_checkpoints).await {
            match result {
                Ok(checkpoint) => checkpoints.extend(checkpoint),
                Err(StoreError::HistoryUnavailable { .. } | StoreError::DamagedHistory { .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
        checkpoints.retain(|checkpoint| checkpoint.committee_epoch == self.config.get_committee_epoch());
        let sign_checkpoint = |checkpoint: Checkpoint| {
            (checkpoint, self.config.signing_key.sign(&self.certifier.compute_signed_digest(&checkpoint)))
        };
        Ok(StoreReport {
            stored_height: progress.executed_height,
            certificates: [progress.certified, progress.peer_certified],
            signed_checkpoints: checkpoints.into_iter().map(sign_checkpoint).collect(),
        })
    }

    /// Returns a new report of each of the seven banks, without its invalid signatures. It waits for all of them.
    async fn fetch_store_reports(&self, heights: &[Height]) -> anyhow::Result<StoreReports> {
        let mut reports = StoreReports::from([(self.config.bank, self.create_store_report(heights.into()).await?)]);
        let request = Request::GetStoreReport { heights: heights.into() };
        let mut responses = self.peers.poll_peers(&self.context, request, REPORT_POLL_INTERVAL);
        let mut log_timer = Box::pin(self.context.sleep(RESTART_LOG_INTERVAL));
        while reports.len() < BANK_COUNT {
            let response = tokio::select! {
                biased;
                () = &mut log_timer => {
                    let banks = BankId::ALL.into_iter().filter(|bank| !reports.contains_key(bank)).map(|bank| bank.get());
                    tracing::warn!(banks = ?Vec::from_iter(banks), "the restart waits for the store reports of these banks, which must be running");
                    log_timer = Box::pin(self.context.sleep(RESTART_LOG_INTERVAL));
                    continue;
                }
                response = responses.next() => response,
            };
            let Some((bank, Response::StoreReport(mut report))) = response else { continue };
            let key = self.config.get_committee().get_bank(bank).consensus_key;
            report.signed_checkpoints.retain(|(checkpoint, signature)| {
                key.verify(&self.certifier.compute_signed_digest(checkpoint), signature)
            });
            for certificate in &mut report.certificates {
                certificate.take_if(|certified| certified.verify(&self.config.get_current_committee()).is_err());
            }
            reports.insert(bank, report);
        }
        Ok(reports)
    }

    /// Certifies the highest checkpoint that three stores hold, and adopts the highest certificate of any bank.
    ///
    /// Returns the highest certified checkpoint that a store has reached. After a power loss, a higher certified block
    /// can be in the consensus logs only.
    pub(super) async fn certify_stored_checkpoint(&self) -> anyhow::Result<Option<Checkpoint>> {
        // The highest checkpoint that several stores share is the last one of one of them.
        let heights = Vec::from_iter(self.fetch_store_reports(&[]).await?.values().map(|report| report.stored_height));
        loop {
            let reports = self.fetch_store_reports(&heights).await?;
            let stored_height = reports.values().map(|report| report.stored_height).max().unwrap_or_default();
            let final_checkpoint = find_final_checkpoint(&reports).map(Arc::new);
            let mut certificates =
                Vec::from_iter(reports.into_values().flat_map(|report| report.certificates).flatten());
            certificates.extend(final_checkpoint.clone().filter(|candidate| candidate.signatures.has_quorum()));
            certificates.sort_by_key(|certified| certified.checkpoint.height);
            let stored = certificates.iter().rfind(|certified| certified.checkpoint.height <= stored_height);
            let certified_height = stored.map_or(Height::ZERO, |certified| certified.checkpoint.height);
            match final_checkpoint.map(|candidate| candidate.checkpoint) {
                Some(checkpoint) if checkpoint.height > certified_height => {
                    self.progress.set_cosigned_checkpoint(checkpoint);
                    self.context.sleep(REPORT_POLL_INTERVAL).await;
                }
                _ => {
                    for certified in stored.into_iter().chain(certificates.last()) {
                        self.certifier.adopt_certificate(certified.clone()).await?;
                    }
                    return Ok(stored.map(|certified| certified.checkpoint));
                }
            }
        }
    }
}
