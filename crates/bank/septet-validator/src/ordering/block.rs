//! Blocks with cached digests, and the validity rules that depend only on a block and its parent.

use std::{
    collections::BTreeSet,
    ops::Deref,
    sync::{Arc, OnceLock},
    time::Duration,
};

use septet_consensus::terms::{compute_suspensions, is_term_start};
use septet_crypto::{BANK_COUNT, Digest, MAX_FAULTY_BANKS};
use septet_ledger::{
    batch::{BatchHeader, BatchKind, MAX_BATCH_BYTES},
    view::RESULT_SIZE_TARGET,
};
use septet_link::Protocol as _;
use septet_messages::validator::{Block, Round, ValidatorProtocol};

/// A block may list a batch that was created at most this long after the block's time.
pub const MAX_BATCH_LEAD_MS: u64 = 15_000;
/// The most that one block holds from one origin's control queue.
const CONTROL_QUOTA: QueueUsage = QueueUsage { batch_count: 32, operation_count: 2_048, bodies_size: MAX_BATCH_BYTES };
/// The same for its payments.
const PAYMENT_QUOTA: QueueUsage = QueueUsage { batch_count: 256, operation_count: 5_000, bodies_size: MAX_BATCH_BYTES };
const MAX_BLOCK_BYTES: usize = BANK_COUNT * (CONTROL_QUOTA.bodies_size + PAYMENT_QUOTA.bodies_size);
/// More than the checkpoint, the path and the block headers of a chunk take.
const CHUNK_OVERHEAD_BYTES: usize = 1 << 20;

const _: () = assert!(
    RESULT_SIZE_TARGET + MAX_BLOCK_BYTES + CHUNK_OVERHEAD_BYTES <= ValidatorProtocol::MAX_MESSAGE_SIZE,
    "a chunk of state transfer that ends with the largest block must fit in one message"
);
const _: () = assert!(
    BANK_COUNT * (CONTROL_QUOTA.operation_count + PAYMENT_QUOTA.operation_count) as usize
        <= septet_ledger::execution::Block::MAX_OPERATION_COUNT,
    "the store must be able to decode the largest block"
);

#[derive(Clone, Copy, Default)]
struct QueueUsage {
    batch_count: usize,
    operation_count: u32,
    bodies_size: usize,
}

/// Returns whether `block` has the current format, and is small enough that it could be valid.
pub fn is_within_size_limit(block: &Block) -> bool {
    block.get_round().is_some()
        && block.get_suspensions().len() <= MAX_FAULTY_BANKS
        && block.nonces.len() <= BANK_COUNT
        && block.batches.len() <= BANK_COUNT * (CONTROL_QUOTA.batch_count + PAYMENT_QUOTA.batch_count)
}

/// A block with its digest and the digests of its batches.
pub struct HashedBlock {
    pub digest: Digest,
    pub batch_digests: Vec<Digest>,
    pub block: Arc<Block>,
    /// The uptime at which the block was stored. Blocks from the log have none.
    pub storage_time: OnceLock<Duration>,
}

impl HashedBlock {
    pub fn new(block: Arc<Block>) -> Arc<Self> {
        let batch_digests = block.batches.iter().map(BatchHeader::compute_digest).collect();
        Arc::new(Self { digest: block.compute_digest(), batch_digests, block, storage_time: OnceLock::new() })
    }

    /// Returns for how long this process has stored the block at the uptime `now`.
    pub fn get_age_ms(&self, now: Duration) -> u64 {
        now.saturating_sub(self.storage_time.get().copied().unwrap_or_default()).as_millis() as u64
    }

    pub fn list_batches(&self) -> impl Iterator<Item = (Digest, &BatchHeader)> {
        self.batch_digests.iter().copied().zip(&self.block.batches)
    }

    /// Checks every rule except the batches' acknowledgements, their absence from ancestors, and the voter's clock.
    pub fn check_structure(&self, round: Round, parent: &Self) -> Result<(), &'static str> {
        let require = |condition: bool, violation| if condition { Ok(()) } else { Err(violation) };
        require(self.get_round() == Some(round), "the round differs from that of the proposal")?;
        require(
            self.get_suspensions() == compute_suspensions(parent, round, self.time_ms),
            "the suspensions do not follow from the parent's",
        )?;
        require(!parent.is_last_of_term() || is_term_start(round.view), "the parent is the last block of this term")?;
        require(self.parent == parent.digest, "the parent differs from that of the proposal")?;
        require(self.height == parent.height + 1, "the height does not follow the parent's")?;
        require(self.time_ms > parent.time_ms, "the time is not after the parent's")?;
        require(is_within_size_limit(self), "there are too many nonces or batches")?;
        require(BTreeSet::from_iter(&self.batch_digests).len() == self.batches.len(), "a batch is listed twice")?;
        require(self.batches.is_sorted_by_key(|batch| !is_control(batch)), "a control batch follows payments")?;
        let mut quotas = BlockQuotas::default();
        self.batches.iter().try_for_each(|batch| {
            require(is_batch_live(batch, self.time_ms), "a batch is expired or from the future")?;
            require(quotas.try_add(batch), "an origin exceeds its quota")
        })
    }
}

impl Deref for HashedBlock {
    type Target = Block;

    fn deref(&self) -> &Block {
        &self.block
    }
}

pub fn is_control(header: &BatchHeader) -> bool {
    header.kind == BatchKind::Control
}

pub fn is_batch_expired(header: &BatchHeader, time_ms: u64) -> bool {
    time_ms > header.get_expiry_ms()
}

/// Returns whether a block with `time_ms` may list the batch.
pub fn is_batch_live(header: &BatchHeader, time_ms: u64) -> bool {
    !is_batch_expired(header, time_ms) && header.created_at_ms <= time_ms.saturating_add(MAX_BATCH_LEAD_MS)
}

/// Number of pairs of origin and batch kind. Each pair has its own queue and its own quota in every block.
pub const QUEUE_COUNT: usize = 2 * BANK_COUNT;

pub fn get_queue_index(header: &BatchHeader) -> usize {
    2 * header.origin.to_index() + usize::from(is_control(header))
}

/// What one block holds from each queue.
#[derive(Default)]
pub struct BlockQuotas([QueueUsage; QUEUE_COUNT]);

fn get_quota(header: &BatchHeader) -> QueueUsage {
    if is_control(header) { CONTROL_QUOTA } else { PAYMENT_QUOTA }
}

impl BlockQuotas {
    /// Returns whether the batches of the queue of `header` take half of one of its limits.
    pub fn is_half_used(&self, header: &BatchHeader) -> bool {
        let quota = get_quota(header);
        let usage = self.0[get_queue_index(header)];
        usage.batch_count >= quota.batch_count / 2
            || usage.operation_count >= quota.operation_count / 2
            || usage.bodies_size >= quota.bodies_size / 2
    }

    /// Counts the batch and returns true, unless it would exceed its queue's quota.
    pub fn try_add(&mut self, header: &BatchHeader) -> bool {
        let quota = get_quota(header);
        let usage = &mut self.0[get_queue_index(header)];
        let total = QueueUsage {
            batch_count: usage.batch_count + 1,
            operation_count: usage.operation_count.saturating_add(header.operation_count),
            bodies_size: usage.bodies_size + header.bodies_size as usize,
        };
        let is_within_quota = total.batch_count <= quota.batch_count
            && total.operation_count <= quota.operation_count
            && total.bodies_size <= quota.bodies_size;
        if is_within_quota {
            *usage = total;
        }
        is_within_quota
    }
}

#[cfg(test)]
mod tests {
    use septet_crypto::{BankId, LedgerId, SigningKey};
    use septet_ledger::{
        BankAction, Operation, SignedAction,
        batch::{Batch, BatchBuilder, BatchError},
    };

    use super::*;

    fn create_control_batch(origin: BankId, size: usize) -> Batch {
        let (ledger_id, key) = (LedgerId(Digest::default()), SigningKey::from_seed(&[0; 32]));
        let action = SignedAction::sign(&ledger_id, origin, BankAction::PostCeremonyPart(vec![0; size]), &key);
        let mut builder = BatchBuilder::new(BatchKind::Control);
        builder.add_operation(&Operation::Bank(action), None);
        builder.seal(&ledger_id, origin, 0, &key)
    }

    #[test]
    fn limits_the_bytes_of_each_origin() {
        let [mut batch, other_batch] =
            [0, 1].map(|index| create_control_batch(BankId::ALL[index], MAX_BATCH_BYTES / 2));
        let mut quotas = BlockQuotas::default();
        assert_eq!([&batch, &batch, &other_batch].map(|batch| quotas.try_add(&batch.header)), [true, false, true]);

        batch.decode_operations().unwrap();
        batch.header.bodies_size = 1;
        assert_eq!(batch.decode_operations(), Err(BatchError::InvalidSize));
    }
}
