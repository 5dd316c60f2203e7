//! Signs the acknowledgements of verified and synced batches, and sends them to all seven validators.

use std::{collections::VecDeque, convert::Infallible, sync::Arc, time::Duration};

use septet_crypto::{BankId, Digest};
use septet_ledger::batch::{Batch, BatchAcknowledgement};
use septet_link::{EncodedRequest, Environment, Watched, run_with_timeout};
use septet_messages::validator::{MAX_REQUEST_ITEMS, Request};

use super::Worker;

/// Other banks' validators get the acknowledgement of an own batch with the next one of another bank's batch, or after
/// this time. They need it only with the other four, which are a whole one-way delay later.
const OWN_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(8);

/// The batches that wait for their signature. Each has an entry in the credit table, which bounds their number.
pub type AcknowledgementQueue = Watched<VecDeque<(Digest, Arc<Batch>)>>;

impl<E: Environment> Worker<E> {
    /// Acknowledges a held batch. The caller has verified it, and its bodies are synced.
    pub(super) fn queue_acknowledgement(&self, digest: Digest, batch: Arc<Batch>) {
        self.acknowledgements.update(|queue| queue.push_back((digest, batch)));
    }

    pub(super) async fn send_acknowledgements(&self) -> Infallible {
        let own_bank = self.config.bank;
        let wait_for_batch = || self.acknowledgements.wait_until(|queue| (!queue.is_empty()).then_some(()));
        loop {
            wait_for_batch().await;
            let mut acknowledgements = self.sign_queued_batches().await;
            if acknowledgements.iter().all(|item| item.header.origin == own_bank) {
                run_with_timeout(&self.context, OWN_ACKNOWLEDGEMENT_DELAY, wait_for_batch()).await;
                acknowledgements.extend(self.sign_queued_batches().await);
            }
            self.send_to_validators(&acknowledgements, |bank| bank != own_bank);
        }
    }

    /// Empties the queue, and sends the acknowledgements to the own validator, whose vote may be waiting for them.
    async fn sign_queued_batches(&self) -> Vec<BatchAcknowledgement> {
        // The other batches of the same verifier call or sync are about to be queued.
        commonware_runtime::reschedule().await;
        let ledger_id = self.config.get_genesis().get_ledger_id();
        let mut acknowledgements = Vec::new();
        while let Some((digest, batch)) = self.acknowledgements.update(VecDeque::pop_front) {
            let header = batch.header;
            let signature = header.sign_acknowledgement(&ledger_id, &self.config.signing_key);
            if self.credits.lock().record_acknowledgement(&digest, &batch, signature) {
                acknowledgements.push(BatchAcknowledgement { header, signature });
            }
        }
        self.send_to_validators(&acknowledgements, |bank| bank == self.config.bank);
        acknowledgements
    }

    /// A lost message costs time only: the origin repeats its certificate, and a voter asks its own worker.
    fn send_to_validators(&self, acknowledgements: &[BatchAcknowledgement], is_recipient: impl Fn(BankId) -> bool) {
        for chunk in acknowledgements.chunks(MAX_REQUEST_ITEMS) {
            let request = EncodedRequest::new(&Request::SubmitAcknowledgements(chunk.to_vec()));
            let request = request.expect("MAX_REQUEST_ITEMS acknowledgements fit in a message");
            for bank in BankId::ALL.into_iter().filter(|bank| is_recipient(*bank)) {
                let _ = self.validators[bank.to_index()].send_encoded(request.clone());
            }
        }
    }
}
