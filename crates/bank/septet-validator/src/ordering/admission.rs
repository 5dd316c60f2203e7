//! Admits acknowledgements and batch certificates to the pool, and shows certificates to a leader that omits a batch.

use std::time::Duration;

use septet_consensus::terms::Term;
use septet_crypto::{BANK_COUNT, BankId, Digest, QUORUM};
use septet_ledger::{
    Committee, CommitteeChain,
    batch::{BatchAcknowledgement, BatchCertificate},
};
use septet_link::{Environment, run_blocking};
use septet_messages::validator::PeerMessage;
use tokio::sync::Semaphore;

use super::{
    Orderer,
    block::{is_batch_expired, is_batch_live},
    pool::{PendingBatch, Pool},
};

/// After an invalid certificate, nothing from its sender is verified for this time.
const INVALID_CERTIFICATE_PENALTY: Duration = Duration::from_secs(1);
/// After an invalid acknowledgement, its bank's acknowledgements are ignored for this time.
const INVALID_ACKNOWLEDGEMENT_PENALTY: Duration = Duration::from_secs(10);
/// A confirmed batch that no proposal lists within this time is sent to the leader. It grows with the timeouts.
const FORWARDING_DELAY: Duration = Duration::from_millis(40);
/// Number of batches per queue that are forwarded at once.
const MAX_FORWARDED_BATCH_COUNT: usize = 8;

/// Returns the `batches` that the newest committee has certified, or the first certificate that is invalid.
///
/// An honest worker sends certificates of the previous committee until it learns of the change. They are only dropped.
fn select_current_batches(
    committees: &CommitteeChain,
    batches: Vec<(Digest, BatchCertificate)>,
) -> Result<Vec<(Digest, BatchCertificate)>, Box<BatchCertificate>> {
    let previous = committees.get_committees().iter().nth_back(1);
    let mut current_batches = Vec::with_capacity(batches.len());
    for (digest, batch) in batches {
        if batch.verify(committees.get_newest()).is_ok() {
            current_batches.push((digest, batch));
        } else if previous.is_none_or(|committee| batch.verify(committee).is_err()) {
            return Err(Box::new(batch));
        }
    }
    Ok(current_batches)
}

/// Returns whether changes of `committee` that this validator has not learned could make `certificate` valid.
fn may_be_from_later_committee(committee: &Committee, certificate: &BatchCertificate) -> bool {
    let BatchCertificate { header, acknowledgements } = certificate;
    acknowledgements.has_quorum()
        && acknowledgements.0.iter().any(|(bank, signature)| header.verify_acknowledgement(committee, *bank, signature))
}

impl<E: Environment> Orderer<E> {
    pub(super) fn update_pool(&self, change: impl FnOnce(&mut Pool)) {
        self.pool.update(|pool| {
            change(pool);
            self.engine_clock.set_has_work(pool.has_confirmed_batches());
        });
    }

    /// Counts the acknowledgements that a worker of `signer` sent.
    pub fn admit_acknowledgements(&self, signer: BankId, acknowledgements: Vec<BatchAcknowledgement>) {
        let now = self.engine_clock.get_uptime();
        if now < self.penalty_end_times.lock()[signer.to_index()] {
            return;
        }
        let time_ms = self.get_time_ms();
        self.update_pool(|pool| {
            let chain = self.chain.lock();
            let time_ms = time_ms.max(chain.get_finalized_time_ms());
            for acknowledgement in acknowledgements {
                let header = &acknowledgement.header;
                let digest = header.compute_digest();
                if is_batch_live(header, time_ms)
                    && !chain.is_batch_finalized(&digest)
                    && pool.has_capacity_for_acknowledgement(signer, digest, header)
                {
                    self.add_acknowledgement(pool, digest, signer, &acknowledgement);
                }
            }
        });
    }

    pub(super) fn add_acknowledgement(
        &self,
        pool: &mut Pool,
        digest: Digest,
        signer: BankId,
        acknowledgement: &BatchAcknowledgement,
    ) {
        let now = self.engine_clock.get_uptime();
        pool.add_acknowledgement(digest, &acknowledgement.header, signer, acknowledgement.signature, now);
        if signer == self.config.bank {
            pool.record_own_acknowledgement(digest, &acknowledgement.header, now);
        }
    }

    /// Adds the new, live and valid certificates among those that a worker of `origin` sent to the pool.
    pub async fn admit_batches(&self, origin: BankId, certificates: Vec<BatchCertificate>) {
        let time_ms = self.get_time_ms().max(self.chain.lock().get_finalized_time_ms());
        let is_admissible = |pool: &Pool, digest, BatchCertificate { header, .. }: &BatchCertificate| {
            header.origin == origin
                && !pool.find_batch(digest, header).is_some_and(PendingBatch::is_confirmed)
                && is_batch_live(header, time_ms)
                && pool.has_capacity_for_certificate(header)
        };
        self.admit_certificates(origin, &self.admission_permits, certificates, is_admissible).await;
    }

    /// Adds the new and valid certificates among those that the validator of `sender` relayed to the pool.
    pub async fn admit_relayed_batches(&self, sender: BankId, certificates: Vec<BatchCertificate>) {
        let is_from_leader = self.monitor.lock().get_term().get_leader() == sender;
        let time_ms = self.chain.lock().get_finalized_time_ms();
        let is_admissible = |pool: &Pool, digest, BatchCertificate { header, .. }: &BatchCertificate| {
            let is_needed = !is_from_leader || !pool.permits_vote(digest, header);
            is_needed && !is_batch_expired(header, time_ms)
        };
        self.admit_certificates(sender, &self.relay_permits, certificates, is_admissible).await;
    }

    async fn admit_certificates(
        &self,
        sender: BankId,
        permits: &[Semaphore; BANK_COUNT],
        certificates: Vec<BatchCertificate>,
        is_admissible: impl Fn(&Pool, Digest, &BatchCertificate) -> bool,
    ) {
        // One permit per sender bounds the CPU time that it can consume, and none of its certificates is verified twice.
        let _permit = permits[sender.to_index()].acquire().await;
        let mut batches: Vec<_> = certificates.into_iter().map(|batch| (batch.get_digest(), batch)).collect();
        batches.sort_unstable_by_key(|&(digest, _)| digest);
        batches.dedup_by_key(|&mut (digest, _)| digest);
        {
            let pool = self.pool.lock();
            let chain = self.chain.lock();
            batches.retain(|(digest, batch)| {
                let is_certified = pool.find_batch(*digest, &batch.header).is_some_and(|batch| batch.is_certified);
                !is_certified && !chain.is_batch_finalized(digest) && is_admissible(&pool, *digest, batch)
            });
        }
        if batches.is_empty() {
            return;
        }
        metrics::counter!("septet_consensus_verified_batches_total").increment(batches.len() as u64);
        let committees = self.config.committees.clone();
        let verify = move || {
            select_current_batches(&committees, batches)
                .map_err(|certificate| !may_be_from_later_committee(committees.get_newest(), &certificate))
        };
        match run_blocking(&self.context, verify).await {
            Ok(batches) => self.add_certificates(batches),
            Err(is_violation) => {
                if is_violation {
                    self.report_misbehavior(sender, "it sent an invalid batch certificate");
                }
                self.context.sleep(INVALID_CERTIFICATE_PENALTY).await;
            }
        }
    }

    fn add_certificates(&self, batches: Vec<(Digest, BatchCertificate)>) {
        self.update_pool(|pool| {
            let chain = self.chain.lock();
            for (digest, batch) in batches.into_iter().filter(|(digest, _)| !chain.is_batch_finalized(digest)) {
                pool.add_certificate(digest, batch, self.engine_clock.get_uptime());
            }
        });
    }

    /// Returns a certificate for each of `requests` that has five valid signatures, and removes the invalid signatures
    /// from the pool.
    pub(super) async fn certify_batches(&self, requests: Vec<CertificateRequest>) -> Vec<(Digest, BatchCertificate)> {
        let (certified, unverified): (Vec<_>, Vec<_>) = requests.into_iter().partition(|request| request.is_certified);
        let mut batches: Vec<_> = certified.into_iter().map(|request| (request.digest, request.certificate)).collect();
        if unverified.is_empty() {
            return batches;
        }
        metrics::counter!("septet_consensus_verified_batches_total").increment(unverified.len() as u64);
        let committee = self.config.get_committee().clone();
        let verify_signatures = move || {
            let (mut verified, mut invalid) = (Vec::new(), Vec::new());
            for CertificateRequest { digest, certificate: BatchCertificate { header, acknowledgements }, .. } in
                unverified
            {
                let is_valid = |(bank, signature): &_| {
                    let is_valid = header.verify_acknowledgement(&committee, *bank, signature);
                    invalid.extend((!is_valid).then_some((digest, header, *bank)));
                    is_valid
                };
                let acknowledgements = acknowledgements.0.into_iter().filter(is_valid).take(QUORUM).collect();
                verified.push((digest, BatchCertificate { header, acknowledgements }));
            }
            verified.retain(|(_, certificate)| certificate.acknowledgements.has_quorum());
            (verified, invalid)
        };
        let (verified, invalid) = run_blocking(&self.context, verify_signatures).await;
        let now = self.engine_clock.get_uptime();
        for (digest, header, signer) in invalid {
            self.report_misbehavior(signer, "its worker sent an invalid acknowledgement");
            self.penalty_end_times.lock()[signer.to_index()] = now + INVALID_ACKNOWLEDGEMENT_PENALTY;
            self.update_pool(|pool| pool.remove_acknowledgement(digest, &header, signer, now));
        }
        self.add_certificates(verified.clone());
        batches.extend(verified);
        batches
    }

    /// Sends the certificates of the batches that no proposal of `term` has listed in time to its leader.
    ///
    /// Two banks can acknowledge a batch to every validator but the leader, so its deadline runs only after this.
    pub(super) async fn forward_unlisted_batches(&self, term: Term, term_start_time: Duration) {
        let cutoff = self.engine_clock.get_uptime().saturating_sub(self.engine_clock.scale_duration(FORWARDING_DELAY));
        if cutoff <= term_start_time {
            return;
        }
        let requests = self
            .pool
            .lock()
            .list_unlisted_batches(term, cutoff, MAX_FORWARDED_BATCH_COUNT)
            .map(CertificateRequest::from)
            .collect();
        let batches = self.certify_batches(requests).await;
        if batches.is_empty() {
            return;
        }
        metrics::counter!("septet_consensus_forwarded_batches_total").increment(batches.len() as u64);
        for (digest, batch) in &batches {
            self.pool.lock_silently().start_deadline(*digest, &batch.header, term, cutoff);
        }
        let certificates = batches.into_iter().map(|(_, certificate)| certificate).collect();
        self.peers.send_messages(&[(Some(term.get_leader()), PeerMessage::BatchCertificates(certificates))]);
    }
}

/// A copy of a confirmed batch's acknowledgements, for [`Orderer::certify_batches`].
pub(super) struct CertificateRequest {
    pub digest: Digest,
    certificate: BatchCertificate,
    is_certified: bool,
}

impl From<&PendingBatch> for CertificateRequest {
    fn from(batch: &PendingBatch) -> Self {
        Self { digest: batch.digest, certificate: batch.to_certificate(), is_certified: batch.is_certified }
    }
}
