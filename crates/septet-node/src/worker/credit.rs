//! The limit on the batches of one origin that a worker holds before they are executed.

use std::collections::{BTreeMap, HashSet, VecDeque};

use futures::{FutureExt as _, future::Shared};
use septet_crypto::{BANK_COUNT, BankId, Digest, Signature};
use septet_ledger::batch::{BatchHeader, BatchKind};
use tokio::sync::oneshot;

/// The credit of one origin for payment batches, in bytes.
const PAYMENT_WINDOW: usize = 80 << 20;
/// The credit of one origin for control batches, in bytes.
pub const CONTROL_WINDOW: usize = 16 << 20;
/// Added to the size of a payment batch, so that the window also limits the number of batches.
const PAYMENT_BATCH_COST: usize = 2 << 10;
/// Added to the size of each control operation, whose signatures and proofs the validator has to check.
pub const CONTROL_OPERATION_COST: usize = 32 << 10;
/// A batch that arrives after its execution is recognized among this many.
const MAX_EXECUTED_DIGESTS: usize = 1 << 16;

/// An origin that sent an invalid batch has no credit for this long.
const SUSPENSION_MS: u64 = 60_000;

/// Resolves when a batch is executed, expires or is dropped, after which it needs no acknowledgement.
pub type CreditRelease = Shared<oneshot::Receiver<()>>;

pub enum Reservation {
    /// The batch is new.
    Granted(CreditRelease),
    /// The batch was acknowledged before.
    Acknowledged(Signature),
    /// The batch is in progress or executed, or its origin has no credit.
    Refused,
    /// The origin has recently sent an invalid batch.
    Suspended,
}

struct HeldBatch {
    header: BatchHeader,
    cost: usize,
    acknowledgement: Option<Signature>,
    _release_sender: oneshot::Sender<()>,
}

#[derive(Default)]
pub struct CreditTable {
    batches: BTreeMap<Digest, HeldBatch>,
    used_credits: BTreeMap<(BankId, BatchKind), usize>,
    suspension_ends_ms: [u64; BANK_COUNT],
    executed_digests: HashSet<Digest>,
    execution_order: VecDeque<Digest>,
}

impl CreditTable {
    /// Charges the batch, whose bodies have `size` bytes, to its origin until it is executed or expires.
    pub fn reserve_credit(&mut self, header: &BatchHeader, digest: Digest, size: usize, now_ms: u64) -> Reservation {
        if let Some(batch) = self.batches.get(&digest) {
            return batch.acknowledgement.map_or(Reservation::Refused, Reservation::Acknowledged);
        }
        let (cost, window) = match header.kind {
            BatchKind::Payments => (size + PAYMENT_BATCH_COST, PAYMENT_WINDOW),
            BatchKind::Control => (size + header.operation_count as usize * CONTROL_OPERATION_COST, CONTROL_WINDOW),
        };
        let used_credit = self.used_credits.entry((header.origin, header.kind)).or_default();
        if now_ms < self.suspension_ends_ms[header.origin.to_index()] {
            return Reservation::Suspended;
        }
        if *used_credit + cost > window || self.executed_digests.contains(&digest) {
            return Reservation::Refused;
        }
        *used_credit += cost;
        let (_release_sender, release) = oneshot::channel();
        self.batches.insert(digest, HeldBatch { header: *header, cost, acknowledgement: None, _release_sender });
        Reservation::Granted(release.shared())
    }

    pub fn record_acknowledgement(&mut self, digest: &Digest, signature: Signature) {
        if let Some(batch) = self.batches.get_mut(digest) {
            batch.acknowledgement = Some(signature);
        }
    }

    pub fn record_execution(&mut self, digest: Digest) {
        self.release_credit(&digest);
        self.executed_digests.insert(digest);
        self.execution_order.push_back(digest);
        if self.execution_order.len() > MAX_EXECUTED_DIGESTS
            && let Some(oldest_digest) = self.execution_order.pop_front()
        {
            self.executed_digests.remove(&oldest_digest);
        }
    }

    pub fn release_credit(&mut self, digest: &Digest) {
        if let Some(HeldBatch { header, cost, .. }) = self.batches.remove(digest) {
            *self.used_credits.entry((header.origin, header.kind)).or_default() -= cost;
        }
    }

    pub fn release_expired(&mut self, certified_time_ms: u64) {
        self.release_matching(|batch| batch.header.get_expiry_ms() < certified_time_ms);
    }

    /// For a gap in the results, in which any acknowledged batch may have been executed.
    pub fn release_acknowledged(&mut self) {
        self.release_matching(|batch| batch.acknowledgement.is_some());
    }

    /// Cancels the batches of `origin` and refuses further ones. Returns `false` if it is already suspended.
    pub fn suspend_origin(&mut self, origin: BankId, now_ms: u64) -> bool {
        self.release_matching(|batch| batch.header.origin == origin);
        std::mem::replace(&mut self.suspension_ends_ms[origin.to_index()], now_ms + SUSPENSION_MS) <= now_ms
    }

    fn release_matching(&mut self, predicate: impl Fn(&HeldBatch) -> bool) {
        let matches = self.batches.iter().filter(|(_, batch)| predicate(batch));
        for digest in matches.map(|(digest, _)| *digest).collect::<Vec<_>>() {
            self.release_credit(&digest);
        }
    }
}

#[cfg(test)]
mod tests {
    use septet_ledger::batch::BATCH_LIFETIME_MS;

    use super::*;

    /// Reserves half a window for the batch with `id`, created at `now_ms`.
    fn is_granted(table: &mut CreditTable, origin_index: usize, kind: BatchKind, id: u8, now_ms: u64) -> bool {
        let header = BatchHeader {
            origin: BankId::ALL[origin_index],
            kind,
            created_at_ms: now_ms,
            operation_count: 1,
            bodies_size: 1,
            bodies_digest: Digest::default(),
            proofs_digest: Digest::default(),
        };
        let size = if kind == BatchKind::Payments { PAYMENT_WINDOW / 2 } else { CONTROL_WINDOW / 2 };
        matches!(table.reserve_credit(&header, Digest([id; 32]), size, now_ms), Reservation::Granted(_))
    }

    #[test]
    fn keeps_separate_window_per_origin_and_kind() {
        let table = &mut CreditTable::default();
        assert!(is_granted(table, 0, BatchKind::Payments, 1, 0));
        assert!(!is_granted(table, 0, BatchKind::Payments, 2, 0));
        assert!(is_granted(table, 0, BatchKind::Control, 3, 0));
        assert!(!is_granted(table, 0, BatchKind::Control, 4, 0));
        assert!(is_granted(table, 1, BatchKind::Payments, 5, 0));
    }

    #[test]
    fn returns_credit_at_execution_or_expiry() {
        let table = &mut CreditTable::default();
        assert!(is_granted(table, 0, BatchKind::Payments, 1, 0));
        table.record_execution(Digest([1; 32]));
        assert!(!is_granted(table, 0, BatchKind::Payments, 1, 0));
        assert!(is_granted(table, 0, BatchKind::Payments, 2, 0));
        table.release_expired(BATCH_LIFETIME_MS);
        assert!(!is_granted(table, 0, BatchKind::Payments, 3, 0));
        table.release_expired(BATCH_LIFETIME_MS + 1);
        assert!(is_granted(table, 0, BatchKind::Payments, 3, 0));
    }

    #[test]
    fn refuses_suspended_origin_for_limited_time() {
        let table = &mut CreditTable::default();
        assert!(table.suspend_origin(BankId::ALL[0], 0));
        assert!(!is_granted(table, 0, BatchKind::Payments, 1, SUSPENSION_MS - 1));
        assert!(is_granted(table, 0, BatchKind::Payments, 1, SUSPENSION_MS));
    }
}
