//! The queries with which a bank's custodian and console trace accounts. None of their answers has a proof.

use crate::Sequence;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountId, TracingTag};

/// Asks for the entry that opened each account, whose body has the account's tracing point.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FindOpenings(pub Vec<AccountId>);

/// Asks for the entry that has the index key of each tag. It reads no history.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FindTags(pub Vec<TracingTag>);

/// Asks for the origin of the leaf at each position of the note tree. The positions must ascend and belong to entries.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FindLeafOrigins(pub Vec<u64>);

/// The output of an entry that appended a leaf to the note tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeafOrigin {
    /// The entry.
    pub sequence: Sequence,
    /// The index of the leaf among those of the entry.
    pub output_index: u64,
}

/// Asks for the number of entries whose block time is before this Unix time in milliseconds. The certified ledger must have
/// reached that time, so that all banks give one answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CountEntriesBefore(pub u64);
