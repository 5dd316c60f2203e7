//! Verified batch certificates and startup nonces that no finalized block lists yet.

use std::collections::BTreeMap;

use septet_crypto::{BankId, Digest};
use septet_ledger::batch::{BatchCertificate, BatchHeader};

use super::block::{
    BlockQuotas, HashedBlock, QUEUE_COUNT, get_queue_index, is_batch_expired, is_batch_live, is_control,
};

/// Further certificates from an origin are dropped, and it sends them again. Those that a validator relays are kept:
/// a vote can depend on them, and the workers' credit limits their number.
const MAX_QUEUE_LENGTH: usize = 2_048;

#[derive(Default)]
pub struct Pool {
    /// Keyed by creation time and digest.
    queues: [BTreeMap<(u64, Digest), BatchCertificate>; QUEUE_COUNT],
    nonces: BTreeMap<BankId, Digest>,
}

impl Pool {
    pub fn is_empty(&self) -> bool {
        self.nonces.is_empty() && self.queues.iter().all(BTreeMap::is_empty)
    }

    pub fn find_batch(&self, digest: Digest, header: &BatchHeader) -> Option<&BatchCertificate> {
        self.queues[get_queue_index(header)].get(&(header.created_at_ms, digest))
    }

    pub fn has_capacity_for(&self, certificate: &BatchCertificate) -> bool {
        self.queues[get_queue_index(&certificate.header)].len() < MAX_QUEUE_LENGTH
    }

    pub fn add_batch(&mut self, digest: Digest, certificate: BatchCertificate) {
        let queue = &mut self.queues[get_queue_index(&certificate.header)];
        queue.entry((certificate.header.created_at_ms, digest)).or_insert(certificate);
    }

    pub fn set_nonce(&mut self, bank: BankId, nonce: Digest) {
        self.nonces.insert(bank, nonce);
    }

    pub fn list_nonces(&self) -> impl Iterator<Item = Digest> {
        self.nonces.values().copied()
    }

    /// Returns the oldest eligible batches of each queue up to its quota: control batches first, then by age.
    pub fn select_batches(&self, time_ms: u64, is_eligible: impl Fn(Digest, &BatchHeader) -> bool) -> Vec<BatchHeader> {
        let (mut batches, mut quotas) = (Vec::new(), BlockQuotas::default());
        for queue in &self.queues {
            let eligible = queue
                .iter()
                .filter(|(key, batch)| is_batch_live(&batch.header, time_ms) && is_eligible(key.1, &batch.header));
            batches.extend(eligible.map(|(_, batch)| batch.header).take_while(|header| quotas.try_add(header)));
        }
        batches.sort_by_key(|batch| (!is_control(batch), batch.created_at_ms));
        batches
    }

    /// Removes the content of the finalized `block`, and the batches that have expired at its time.
    pub fn remove_finalized(&mut self, block: &HashedBlock) {
        self.nonces.retain(|_, nonce| !block.nonces.contains(nonce));
        for (digest, batch) in block.list_batches() {
            self.queues[get_queue_index(batch)].remove(&(batch.created_at_ms, digest));
        }
        for queue in &mut self.queues {
            while let Some(oldest) = queue.first_entry()
                && is_batch_expired(&oldest.get().header, block.time_ms)
            {
                oldest.remove();
            }
        }
    }
}
