//! Retrieval of certified batches, for the own validator and for other workers.

use std::time::Duration;

use septet_crypto::{BANK_COUNT, BankId, Digest};
use septet_ledger::batch::BatchCertificate;
use septet_link::{EncodedRequest, Environment, ReadLimiter, find_first_success};
use septet_messages::worker::{WorkerRequest, WorkerResponse};

use super::Worker;

/// A bank that withholds a batch delays its retrieval by this much.
const HEDGE_DELAY: Duration = Duration::from_millis(50);

/// Limits the bodies that each bank fetches.
pub type ReadLimits = [ReadLimiter<{ 128 << 20 }>; BANK_COUNT];

/// Lists the own bank, the signers in an order that varies by batch, the origin and then all others.
///
/// A batch is usually missing because its origin is faulty or unreachable, so the origin is asked late.
fn list_sources(certificate: &BatchCertificate, own_bank: BankId) -> impl Iterator<Item = BankId> + use<> {
    let mut banks = BankId::ALL;
    banks.sort_by_key(|bank| {
        let is_signer = certificate.acknowledgements.0.contains_key(bank);
        let random_rank = certificate.header.bodies_digest.0[bank.to_index()];
        (*bank != own_bank, !is_signer, *bank == certificate.header.origin, random_rank)
    });
    banks.into_iter()
}

impl<E: Environment> Worker<E> {
    /// Returns the stored bodies of a batch to a worker of `bank`.
    pub(super) async fn serve_bodies(&self, bank: BankId, digest: &Digest) -> Option<Vec<u8>> {
        let read = async { self.log.read_bodies(digest).await.ok_or(()) };
        self.read_limits[bank.to_index()].run_read(&self.context, read).await.ok()
    }

    /// Returns the bodies that match `certificate`, from the own log or from any other worker.
    pub(super) async fn fetch_bodies(&self, certificate: &BatchCertificate) -> Option<Vec<u8>> {
        let (header, digest) = (&certificate.header, certificate.get_digest());
        if let Some(bodies) = self.log.read_bodies(&digest).await {
            return Some(bodies);
        }
        metrics::counter!("septet_worker_remote_fetches_total").increment(1);
        let request = EncodedRequest::new(&WorkerRequest::GetBodies(digest)).ok()?;
        let accept_response = |response| match response {
            WorkerResponse::Bodies(bodies) if header.verify_bodies(&bodies) => Some(bodies),
            _ => None,
        };
        let attempts = list_sources(certificate, self.config.bank)
            .map(|bank| self.workers[bank.to_index()].call_any_worker(&digest, &request, HEDGE_DELAY, accept_response));
        find_first_success(attempts.collect(), || self.context.sleep(HEDGE_DELAY)).await
    }
}
