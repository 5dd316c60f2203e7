//! The batches that a worker holds until they are executed, and the limit on those of each other bank.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use foldhash::HashSet;
use futures::{FutureExt as _, future::Shared};
use septet_crypto::{BANK_COUNT, BankId, Digest, Signature};
use septet_ledger::batch::{Batch, BatchKind};
use tokio::sync::oneshot;

/// The credit of one origin for payment batches, in bytes.
const PAYMENT_WINDOW: usize = 96 << 20;
/// The credit of one origin for control batches, in bytes.
pub const CONTROL_WINDOW: usize = 16 << 20;
/// The credit of one leader for the batches that its blocks list without a certificate, in bytes.
const LEADER_WINDOW: usize = 32 << 20;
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

/// Resolves to this worker's acknowledgement of a batch, or fails if the batch is released without one.
pub type PendingAcknowledgement = Shared<oneshot::Receiver<Signature>>;

/// Whose credit a batch uses.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Account {
    /// The batch is this worker's own. Admission limits those.
    Own,
    /// The origin has sent the batch.
    Origin(BankId, BatchKind),
    /// This leader has listed and relayed the batch.
    Leader(BankId),
}

/// The events of a newly held batch.
pub struct Ticket {
    pub release: CreditRelease,
    pub acknowledgement: PendingAcknowledgement,
}

pub enum Reservation {
    /// The batch is new.
    Granted(Ticket),
    /// The batch is in progress or acknowledged.
    Held(PendingAcknowledgement),
    /// The batch is executed, or the account has no credit.
    Refused,
    /// The origin has recently sent an invalid batch.
    Suspended,
}

struct HeldBatch {
    batch: Arc<Batch>,
    account: Account,
    cost: usize,
    acknowledgement: PendingAcknowledgement,
    /// `None` once the batch is acknowledged.
    acknowledgement_sender: Option<oneshot::Sender<Signature>>,
    _release_sender: oneshot::Sender<()>,
}

impl HeldBatch {
    fn is_acknowledged(&self) -> bool {
        self.acknowledgement_sender.is_none()
    }
}

#[derive(Default)]
pub struct CreditTable {
    batches: BTreeMap<Digest, HeldBatch>,
    used_credits: BTreeMap<Account, usize>,
    suspension_ends_ms: [u64; BANK_COUNT],
    executed_digests: HashSet<Digest>,
    execution_order: VecDeque<Digest>,
}

/// Counts the proofs too, since they stay in memory and an invalid batch can have any number.
fn compute_cost(batch: &Batch) -> usize {
    let overhead = match batch.header.kind {
        BatchKind::Payments => PAYMENT_BATCH_COST,
        BatchKind::Control => batch.header.operation_count as usize * CONTROL_OPERATION_COST,
    };
    batch.bodies.len() + size_of_val(&*batch.proofs) + overhead
}

impl CreditTable {
    /// Holds `batch`, and charges it to `account` until it is executed or expires.
    pub fn reserve_credit(&mut self, digest: Digest, batch: &Arc<Batch>, account: Account, now_ms: u64) -> Reservation {
        if let Some(acknowledgement) = self.find_acknowledgement(&digest) {
            return Reservation::Held(acknowledgement);
        }
        let window = match account {
            Account::Origin(origin, _) if now_ms < self.suspension_ends_ms[origin.to_index()] => {
                return Reservation::Suspended;
            }
            Account::Origin(_, BatchKind::Payments) => PAYMENT_WINDOW,
            Account::Origin(_, BatchKind::Control) => CONTROL_WINDOW,
            Account::Leader(_) => LEADER_WINDOW,
            Account::Own => usize::MAX,
        };
        let cost = compute_cost(batch);
        let used_credit = self.used_credits.entry(account).or_default();
        if *used_credit + cost > window || self.executed_digests.contains(&digest) {
            return Reservation::Refused;
        }
        *used_credit += cost;
        let (_release_sender, release) = oneshot::channel();
        let (sender, acknowledgement) = oneshot::channel();
        let ticket = Ticket { release: release.shared(), acknowledgement: acknowledgement.shared() };
        let held = HeldBatch {
            batch: batch.clone(),
            account,
            cost,
            acknowledgement: ticket.acknowledgement.clone(),
            acknowledgement_sender: Some(sender),
            _release_sender,
        };
        self.batches.insert(digest, held);
        Reservation::Granted(ticket)
    }

    pub fn find_acknowledgement(&self, digest: &Digest) -> Option<PendingAcknowledgement> {
        Some(self.batches.get(digest)?.acknowledgement.clone())
    }

    pub fn find_acknowledged_batch(&self, digest: &Digest) -> Option<Arc<Batch>> {
        self.batches.get(digest).filter(|held| held.is_acknowledged()).map(|held| held.batch.clone())
    }

    /// Returns false, and discards `signature`, unless `batch` is held and waits for its acknowledgement.
    pub fn record_acknowledgement(&mut self, digest: &Digest, batch: &Arc<Batch>, signature: Signature) -> bool {
        let held = self.batches.get_mut(digest).filter(|held| Arc::ptr_eq(&held.batch, batch));
        held.and_then(|held| held.acknowledgement_sender.take()).map(|sender| sender.send(signature)).is_some()
    }

    pub fn is_executed(&self, digest: &Digest) -> bool {
        self.executed_digests.contains(digest)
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
        if let Some(HeldBatch { account, cost, .. }) = self.batches.remove(digest) {
            *self.used_credits.entry(account).or_default() -= cost;
        }
    }

    pub fn release_expired(&mut self, certified_time_ms: u64) {
        self.release_matching(|held| held.batch.header.get_expiry_ms() < certified_time_ms);
    }

    /// For a gap in the results, in which any acknowledged batch may have been executed.
    pub fn release_acknowledged(&mut self) {
        self.release_matching(HeldBatch::is_acknowledged);
    }

    /// Cancels the unverified batches that `origin` has sent, and refuses further ones. The own validator may list the
    /// acknowledged ones, so they stay. Returns `false` if `origin` is already suspended.
    pub fn suspend_origin(&mut self, origin: BankId, now_ms: u64) -> bool {
        self.release_matching(|held| {
            matches!(held.account, Account::Origin(bank, _) if bank == origin) && !held.is_acknowledged()
        });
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
    use septet_ledger::batch::{BATCH_LIFETIME_MS, BatchHeader};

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
        let batch =
            Arc::new(Batch { header, signature: Signature([0; 64]), bodies: vec![0; size], proofs: Vec::new() });
        let reservation = table.reserve_credit(Digest([id; 32]), &batch, Account::Origin(header.origin, kind), now_ms);
        matches!(reservation, Reservation::Granted(_))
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
