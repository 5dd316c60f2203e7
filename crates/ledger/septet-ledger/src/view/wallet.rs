//! The public queries, which wallets send through workers.

use super::{AnswerError, PublicParameters};
use crate::{
    CertificateError, CertifiedCheckpoint, CommitCertificate, CommitteeSource, NoteTag, Operation, OutputNote,
    PaymentReference, Sequence, execution::BlockResult,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Nullifier, TileId};
use std::ops::Range;

/// Most entries in one [`Bucket`].
pub const MAX_BUCKET_ENTRIES: usize = 256;
/// Most keys in one [`BucketKeys`]. Its positions are few enough for uniform tags to give half as many.
pub const MAX_BUCKET_KEYS: usize = 1 << 19;

/// The 32 bits under which banks index a note.
///
/// Keys whose first byte is zero are reserved for registrations and deposits. No payment can enlarge their buckets, so
/// a wallet finds its deposits with a prefix that is too short to identify its account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct BucketKey(pub u32);

impl BucketKey {
    /// Length of the prefix of zeros that selects all registrations and deposits.
    pub const PUBLIC_PREFIX_BITS: u8 = 8;
    const MIN_PAYMENT_KEY: u32 = 1 << (32 - Self::PUBLIC_PREFIX_BITS);

    /// Returns the key of a payment's output: the first four bytes of `tag`, with 1 in place of a leading zero byte.
    pub fn for_payment(tag: &NoteTag) -> Self {
        let [first, second, third, fourth, ..] = tag.0;
        Self(u32::from_be_bytes([first.max(1), second, third, fourth]))
    }

    /// Returns the key of a registration or a deposit: a zero byte and the first three bytes of `tag`.
    pub fn for_account(tag: &NoteTag) -> Self {
        let [first, second, third, ..] = tag.0;
        Self(u32::from_be_bytes([0, first, second, third]))
    }

    /// Returns the key and the entry of each note of a block.
    pub fn list_for_block(result: &BlockResult) -> impl Iterator<Item = (Self, Sequence)> {
        result.notes.chunk_by(|note, next| note.1 == next.1).flat_map(|notes| {
            // A registration or a deposit creates one note, and an operation with a proof two.
            let get_key = if notes.len() == 1 { Self::for_account } else { Self::for_payment };
            notes.iter().map(move |(tag, sequence)| (get_key(tag), *sequence))
        })
    }

    /// Returns whether this is the key of a registration or a deposit.
    pub fn is_public(self) -> bool {
        self.0 < Self::MIN_PAYMENT_KEY
    }
}

/// Asks for the newest certified checkpoint and its parameters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetStatus;

/// A certified checkpoint with the parameters that it commits to.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerStatus {
    /// The bank's newest certified checkpoint.
    pub certified_checkpoint: CertifiedCheckpoint,
    /// The parameters at that checkpoint.
    pub parameters: PublicParameters,
}

impl LedgerStatus {
    /// Checks that five banks of `committees` certified the checkpoint and the parameters.
    pub fn verify(&self, committees: &impl CommitteeSource) -> Result<(), AnswerError> {
        if self.parameters.compute_hash() != self.certified_checkpoint.checkpoint.parameters_hash {
            return Err(AnswerError::NotCommitted("parameters"));
        }
        Ok(self.certified_checkpoint.verify(committees)?)
    }
}

/// Asks for the nodes of a tile of the note tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetTile(pub TileId);

/// Asks for the notes at `positions` whose [`BucketKey`] starts with `prefix`. All honest banks give the same answer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetBucket {
    /// The first `prefix_bits` bits of the key, below `2^prefix_bits`.
    pub prefix: u32,
    /// From 0, which selects every note, to 32.
    pub prefix_bits: u8,
    /// Positions in the note tree.
    pub positions: Range<u64>,
}

impl GetBucket {
    /// Returns the query for the bucket that contains `key`. `prefix_bits` is at most 32.
    pub fn for_key(key: BucketKey, prefix_bits: u8, positions: Range<u64>) -> Self {
        Self { prefix: key.0.unbounded_shr(32 - u32::from(prefix_bits)), prefix_bits, positions }
    }

    /// Returns the query for the bucket that contains the payment outputs with `tag`.
    pub fn for_tag(tag: &NoteTag, prefix_bits: u8, positions: Range<u64>) -> Self {
        Self::for_key(BucketKey::for_payment(tag), prefix_bits, positions)
    }
}

/// One page of the notes that a [`GetBucket`] selects.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bucket {
    /// At most [`MAX_BUCKET_ENTRIES`] notes in order of position.
    pub entries: Vec<BucketEntry>,
    /// The start of the positions that remain to be requested, if any do.
    pub next_position: Option<u64>,
}

/// A note with the entry that created it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BucketEntry {
    /// The note's index in the note tree.
    pub position: u64,
    /// The entry of the payment, registration or deposit.
    pub reference: PaymentReference,
    /// The entry's time.
    pub time_ms: u64,
    /// The note, as [`list_outputs`](crate::execution::list_outputs) returns it.
    pub output: OutputNote,
}

/// Asks for the operations with a proof whose first leaf is among `positions`, in order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetNoteOperations {
    /// At most twice [`MAX_BUCKET_ENTRIES`] positions in the note tree.
    pub positions: Range<u64>,
}

/// An operation with a proof, without its certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PositionedOperation {
    /// The position of its first leaf.
    pub position: u64,
    /// Its index in the ledger.
    pub sequence: Sequence,
    /// The time of its block.
    pub time_ms: u64,
    /// The operation.
    pub operation: Operation,
}

/// Asks for the keys of a bucket's notes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetBucketKeys(pub GetBucket);

/// One page of the keys that a [`GetBucketKeys`] selects.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BucketKeys {
    /// Each key with its note's offset from the first requested position, in order of position.
    pub keys: Vec<(BucketKey, u32)>,
    /// The end of the positions that the page covers.
    pub end: u64,
}

/// Asks for the position of a payment's output 0. The result is `None` unless the entry is a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetNotePosition(pub Sequence);

/// Asks for the number of notes before an entry of any kind, which is the position of its first note.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetFirstNotePosition(pub Sequence);

/// Asks for the freeze list's changes after `since_version`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetFreezeUpdate {
    /// The version of the list that the wallet has.
    pub since_version: u64,
}

/// Asks for the first page of the freeze list's changes after `since_version`, however many follow it. The result is
/// `None` if the bank no longer has them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListFreezeChanges {
    /// The version of the list that the caller has.
    pub since_version: u64,
}

/// Asks for consecutive shards of the freeze list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetFreezeExcerpt {
    /// The index of the first shard.
    pub first_shard: u8,
    /// The largest number of shards to return.
    pub shard_count: u8,
}

/// Asks for the operation that spent a nullifier. A tracing tag in place of the nullifier finds its operation too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FindPayment(pub Nullifier);

/// The state of one nullifier.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum NullifierStatus {
    /// No payment up to block time `time_ms` has spent it. This is one bank's claim, without a proof.
    Unspent { time_ms: u64 },
    /// This payment spent it.
    Spent(Box<CommittedOperation>),
    /// It is spent in the base state of a test network, which has no payments.
    SpentInBaseState,
}

/// Asks for an entry. The result is `None` unless it has a proof, or is a registration, a deposit or the credit of a seizure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetWalletOperation(pub Sequence);

/// Asks for the newest resolution that has set the service directory. Without one, that of the genesis applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetDirectory;

/// An operation with the proof that it is committed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommittedOperation {
    /// The operation.
    pub operation: Operation,
    /// Its certificate.
    pub certificate: CommitCertificate,
}

impl CommittedOperation {
    /// Checks that the ledger of `committees` committed the operation.
    pub fn verify(&self, committees: &impl CommitteeSource) -> Result<(), CertificateError> {
        self.certificate.verify_operation(committees, &self.operation)
    }
}
