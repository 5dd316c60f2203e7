//! The acknowledged batches and the startup nonces that no finalized block lists yet.
//!
//! An acknowledgement arrives on a link that its bank's worker key has authenticated, so it counts without a check of
//! its signature. A batch is *confirmed* once five banks have acknowledged it, and *certified* once five signatures are
//! verified, which is necessary only to convince another validator. All times are uptimes.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use septet_consensus::terms::Term;
use septet_crypto::{BANK_COUNT, BankId, Digest, Signature};
use septet_ledger::{
    BankSignatures,
    batch::{BatchCertificate, BatchHeader},
};

use super::block::{
    BlockQuotas, HashedBlock, QUEUE_COUNT, get_queue_index, is_batch_expired, is_batch_live, is_control,
};

/// Further certificates from an origin are dropped, and it sends them again. Those that a validator relays are kept:
/// a vote can depend on them, and the workers' credit limits their number.
const MAX_QUEUE_LENGTH: usize = 2_048;
/// A bank's further acknowledgements of new batches in one queue are dropped while this many are unconfirmed.
const MAX_UNCONFIRMED_COUNT: usize = 1_024;
/// An unconfirmed batch is listed only if it is among this many that the own bank acknowledged last in its queue.
const RECENT_BATCH_COUNT: usize = 16;

/// The creation time and the digest.
type BatchKey = (u64, Digest);

/// One batch in the pool.
pub struct PendingBatch {
    pub digest: Digest,
    pub header: BatchHeader,
    pub acknowledgements: BankSignatures,
    pub is_certified: bool,
    /// When this bank's worker had verified and stored the batch.
    pub own_acknowledgement_time: Option<Duration>,
    /// When the batch was first confirmed.
    confirmation_time: Option<Duration>,
    /// The last term whose leader is known to have the batch, and the earliest start of the deadline in that term.
    deadline: Option<(Term, Duration)>,
}

impl PendingBatch {
    fn new(digest: Digest, header: BatchHeader) -> Self {
        Self {
            digest,
            header,
            acknowledgements: BankSignatures::default(),
            is_certified: false,
            own_acknowledgement_time: None,
            confirmation_time: None,
            deadline: None,
        }
    }

    /// Returns whether this bank has verified and stored the batch, or five banks have.
    pub fn permits_vote(&self) -> bool {
        self.own_acknowledgement_time.is_some() || self.confirmation_time.is_some()
    }

    pub fn is_confirmed(&self) -> bool {
        self.acknowledgements.has_quorum()
    }

    pub fn to_certificate(&self) -> BatchCertificate {
        BatchCertificate { header: self.header, acknowledgements: self.acknowledgements.clone() }
    }

    fn get_deadline_start(&self, term: Term) -> Option<Duration> {
        let (_, start_time) = self.deadline.filter(|(deadline_term, _)| *deadline_term == term)?;
        Some(start_time.max(self.confirmation_time?))
    }
}

/// The batches of one origin and kind.
#[derive(Default)]
struct Queue {
    confirmed: BTreeMap<BatchKey, PendingBatch>,
    unconfirmed: BTreeMap<BatchKey, PendingBatch>,
    /// Number of each bank's acknowledgements in `unconfirmed`.
    unconfirmed_counts: [usize; BANK_COUNT],
    /// The batches that the own bank acknowledged last, oldest first.
    recent_keys: VecDeque<BatchKey>,
    /// No deadline starts before this time.
    restart_time: Duration,
}

impl Queue {
    fn take_batch(&mut self, key: &BatchKey) -> Option<PendingBatch> {
        let Some(batch) = self.unconfirmed.remove(key) else { return self.confirmed.remove(key) };
        batch.acknowledgements.0.keys().for_each(|bank| self.unconfirmed_counts[bank.to_index()] -= 1);
        Some(batch)
    }

    /// Applies `change` to the batch, which it creates if necessary.
    fn change_batch(
        &mut self,
        digest: Digest,
        header: &BatchHeader,
        now: Duration,
        change: impl FnOnce(&mut PendingBatch),
    ) {
        let key = (header.created_at_ms, digest);
        let mut batch = self.take_batch(&key).unwrap_or_else(|| PendingBatch::new(digest, *header));
        change(&mut batch);
        if batch.is_confirmed() {
            batch.confirmation_time.get_or_insert(now);
            self.confirmed.insert(key, batch);
        } else if !batch.acknowledgements.0.is_empty() {
            batch.acknowledgements.0.keys().for_each(|bank| self.unconfirmed_counts[bank.to_index()] += 1);
            self.unconfirmed.insert(key, batch);
        }
    }

    fn remove_expired(&mut self, time_ms: u64) {
        let batches = [&self.confirmed, &self.unconfirmed].map(BTreeMap::iter);
        let expired = batches
            .into_iter()
            .flat_map(|batches| batches.take_while(|(_, batch)| is_batch_expired(&batch.header, time_ms)));
        for key in Vec::from_iter(expired.map(|(key, _)| *key)) {
            self.take_batch(&key);
        }
    }
}

#[derive(Default)]
pub struct Pool {
    queues: [Queue; QUEUE_COUNT],
    nonces: BTreeMap<BankId, Digest>,
}

impl Pool {
    pub fn has_confirmed_batches(&self) -> bool {
        self.queues.iter().any(|queue| !queue.confirmed.is_empty())
    }

    pub fn list_confirmed_batches(&self) -> impl Iterator<Item = &PendingBatch> {
        self.queues.iter().flat_map(|queue| queue.confirmed.values())
    }

    pub fn find_batch(&self, digest: Digest, header: &BatchHeader) -> Option<&PendingBatch> {
        let queue = &self.queues[get_queue_index(header)];
        let key = (header.created_at_ms, digest);
        queue.confirmed.get(&key).or_else(|| queue.unconfirmed.get(&key))
    }

    pub fn permits_vote(&self, digest: Digest, header: &BatchHeader) -> bool {
        self.find_batch(digest, header).is_some_and(PendingBatch::permits_vote)
    }

    pub fn has_capacity_for_certificate(&self, header: &BatchHeader) -> bool {
        self.queues[get_queue_index(header)].confirmed.len() < MAX_QUEUE_LENGTH
    }

    pub fn has_capacity_for_acknowledgement(&self, signer: BankId, digest: Digest, header: &BatchHeader) -> bool {
        self.queues[get_queue_index(header)].unconfirmed_counts[signer.to_index()] < MAX_UNCONFIRMED_COUNT
            || self.find_batch(digest, header).is_some()
    }

    /// Adds the unverified `signature` of `signer`.
    pub fn add_acknowledgement(
        &mut self,
        digest: Digest,
        header: &BatchHeader,
        signer: BankId,
        signature: Signature,
        now: Duration,
    ) {
        self.queues[get_queue_index(header)].change_batch(digest, header, now, |batch| {
            if !batch.is_certified {
                batch.acknowledgements.0.entry(signer).or_insert(signature);
            }
        });
    }

    /// Records that this bank, whose acknowledgement the pool has, holds the batch.
    pub fn record_own_acknowledgement(&mut self, digest: Digest, header: &BatchHeader, now: Duration) {
        let queue = &mut self.queues[get_queue_index(header)];
        queue.change_batch(digest, header, now, |batch| _ = batch.own_acknowledgement_time.get_or_insert(now));
        let key = (header.created_at_ms, digest);
        if !queue.recent_keys.contains(&key) {
            if queue.recent_keys.len() == RECENT_BATCH_COUNT {
                queue.recent_keys.pop_front();
            }
            queue.recent_keys.push_back(key);
        }
    }

    /// Removes the acknowledgement of `signer`, whose signature is invalid.
    pub fn remove_acknowledgement(&mut self, digest: Digest, header: &BatchHeader, signer: BankId, now: Duration) {
        self.queues[get_queue_index(header)].change_batch(digest, header, now, |batch| {
            if !batch.is_certified {
                batch.acknowledgements.0.remove(&signer);
            }
        });
    }

    /// Adds the verified `certificate`.
    pub fn add_certificate(&mut self, digest: Digest, certificate: BatchCertificate, now: Duration) {
        let BatchCertificate { header, acknowledgements } = certificate;
        self.queues[get_queue_index(&header)].change_batch(digest, &header, now, |batch| {
            batch.acknowledgements = acknowledgements;
            batch.is_certified = true;
        });
    }

    pub fn set_nonce(&mut self, bank: BankId, nonce: Digest) {
        self.nonces.insert(bank, nonce);
    }

    pub fn list_nonces(&self) -> impl Iterator<Item = Digest> {
        self.nonces.values().copied()
    }

    /// Returns the oldest batches of each queue that `is_eligible` accepts, up to its quota: control batches first, then
    /// by age. The candidates are the confirmed batches, and those that the own bank acknowledged last.
    pub fn select_batches(
        &self,
        time_ms: u64,
        mut is_eligible: impl FnMut(&PendingBatch) -> bool,
    ) -> Vec<&PendingBatch> {
        let (mut batches, mut quotas) = (Vec::new(), BlockQuotas::default());
        for queue in &self.queues {
            let candidates =
                queue.confirmed.values().chain(queue.recent_keys.iter().filter_map(|key| queue.unconfirmed.get(key)));
            let eligible = candidates.filter(|batch| is_batch_live(&batch.header, time_ms) && is_eligible(batch));
            batches.extend(eligible.take_while(|batch| quotas.try_add(&batch.header)));
        }
        batches.sort_by_key(|batch| (!is_control(&batch.header), batch.header.created_at_ms));
        batches
    }

    /// Records that the leader of `term` has the batch. Its deadline runs from `start_time` or its confirmation.
    pub fn start_deadline(&mut self, digest: Digest, header: &BatchHeader, term: Term, start_time: Duration) {
        let queue = &mut self.queues[get_queue_index(header)];
        let key = (header.created_at_ms, digest);
        if let Some(batch) = queue.confirmed.get_mut(&key).or_else(|| queue.unconfirmed.get_mut(&key))
            && batch.deadline.is_none_or(|(deadline_term, _)| deadline_term != term)
        {
            batch.deadline = Some((term, start_time));
        }
    }

    pub fn restart_deadlines(&mut self, now: Duration) {
        self.queues.iter_mut().for_each(|queue| queue.restart_time = now);
    }

    /// Returns whether the deadline of a batch in `term` started before `cutoff`.
    pub fn has_overdue_batch(&self, term: Term, cutoff: Duration) -> bool {
        let mut batches =
            self.queues.iter().filter(|queue| queue.restart_time < cutoff).flat_map(|queue| queue.confirmed.values());
        batches.any(|batch| batch.get_deadline_start(term).is_some_and(|start_time| start_time < cutoff))
    }

    /// Returns up to `count` batches of each queue that were confirmed before `cutoff` and have no deadline in `term`.
    pub fn list_unlisted_batches(
        &self,
        term: Term,
        cutoff: Duration,
        count: usize,
    ) -> impl Iterator<Item = &PendingBatch> {
        let is_unlisted = move |batch: &&PendingBatch| {
            batch.get_deadline_start(term).is_none() && batch.confirmation_time.is_some_and(|time| time < cutoff)
        };
        self.queues.iter().flat_map(move |queue| queue.confirmed.values().filter(is_unlisted).take(count))
    }

    /// Removes the content of the finalized `block`, and the batches that have expired at its time.
    pub fn remove_finalized(&mut self, block: &HashedBlock, now: Duration) {
        self.nonces.retain(|_, nonce| !block.nonces.contains(nonce));
        let mut quotas = BlockQuotas::default();
        for (digest, header) in block.list_batches() {
            let queue = &mut self.queues[get_queue_index(header)];
            queue.take_batch(&(header.created_at_ms, digest));
            quotas.try_add(header);
            // The leader may have been unable to list more of this queue.
            if quotas.is_half_used(header) {
                queue.restart_time = now;
            }
        }
        self.queues.iter_mut().for_each(|queue| queue.remove_expired(block.time_ms));
    }
}

#[cfg(test)]
mod tests {
    use septet_ledger::batch::{BATCH_LIFETIME_MS, BatchKind};
    use septet_messages::validator::View;

    use super::*;

    const BANKS: [BankId; BANK_COUNT] = BankId::ALL;

    fn create_header(created_at_ms: u64) -> BatchHeader {
        BatchHeader {
            origin: BANKS[0],
            kind: BatchKind::Payments,
            created_at_ms,
            operation_count: 1,
            bodies_size: 1,
            bodies_digest: Digest::default(),
            proofs_digest: Digest::default(),
        }
    }

    fn acknowledge_batch(pool: &mut Pool, header: &BatchHeader, signers: &[BankId]) {
        for &signer in signers {
            pool.add_acknowledgement(header.compute_digest(), header, signer, Signature([0; 64]), Duration::ZERO);
        }
    }

    #[test]
    fn permits_vote_only_after_five_distinct_banks_or_the_own_one() {
        let mut pool = Pool::default();
        let [header, own_header] = [0, 1].map(create_header);
        acknowledge_batch(&mut pool, &header, &BANKS[..4].repeat(2));
        assert!(!pool.permits_vote(header.compute_digest(), &header) && !pool.has_confirmed_batches());
        acknowledge_batch(&mut pool, &header, &BANKS[4..5]);
        assert!(pool.permits_vote(header.compute_digest(), &header) && pool.has_confirmed_batches());

        acknowledge_batch(&mut pool, &own_header, &BANKS[6..]);
        pool.record_own_acknowledgement(own_header.compute_digest(), &own_header, Duration::ZERO);
        assert!(pool.permits_vote(own_header.compute_digest(), &own_header));
    }

    #[test]
    fn bounds_unconfirmed_acknowledgements_of_each_bank() {
        let mut pool = Pool::default();
        (0..MAX_UNCONFIRMED_COUNT as u64)
            .for_each(|time_ms| acknowledge_batch(&mut pool, &create_header(time_ms), &BANKS[..1]));
        let header = create_header(5_000);
        let has_capacity =
            |pool: &Pool, signer| pool.has_capacity_for_acknowledgement(signer, header.compute_digest(), &header);
        assert!(!has_capacity(&pool, BANKS[0]) && has_capacity(&pool, BANKS[1]));
        pool.queues.iter_mut().for_each(|queue| queue.remove_expired(BATCH_LIFETIME_MS + 1));
        assert!(has_capacity(&pool, BANKS[0]));
    }

    #[test]
    fn runs_deadline_only_in_a_term_whose_leader_has_the_batch() {
        let mut pool = Pool::default();
        let header = create_header(0);
        let [term, next_term] = [1, 1_000].map(|view| Term::from_view(View(view)));
        let cutoff = Duration::from_secs(1);
        acknowledge_batch(&mut pool, &header, &BANKS[..5]);
        assert!(!pool.has_overdue_batch(term, cutoff));
        pool.start_deadline(header.compute_digest(), &header, term, Duration::ZERO);
        assert!(pool.has_overdue_batch(term, cutoff) && !pool.has_overdue_batch(next_term, cutoff));
        assert_eq!([term, next_term].map(|term| pool.list_unlisted_batches(term, cutoff, 9).count()), [0, 1]);
        pool.restart_deadlines(cutoff);
        assert!(!pool.has_overdue_batch(term, cutoff));
    }
}
