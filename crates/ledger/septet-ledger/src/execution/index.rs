//! The set of everything that may occur in the ledger only once.

use super::BlockError;
use crate::{Deposit, Sequence};
use septet_crypto::{AccountId, BankId, Digest, Nullifier, TracingTag, hash_value};
use std::collections::BTreeMap;

/// The first 16 bytes, in big endian, of a nullifier, of a hash of an account id, or of an operation id.
///
/// The lowest bit is 0 for a nullifier and 1 otherwise. Anyone can look up a nullifier of their choice, and that must
/// not find an order or a bank's action.
///
/// Truncation can only cause a rejection, never a second spend. To get another party's operation rejected takes a
/// 127-bit second preimage. A collision, at 2^64 hashes, affects only two operations of whoever computed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct IndexKey(pub u128);

impl IndexKey {
    /// Returns the key that lets `bank` use `deposit_id` only once.
    pub(super) fn from_deposit_id(bank: BankId, deposit_id: &Digest) -> Self {
        Self::from_operation_id(&hash_value("septet/deposit-index/v1", &(bank, deposit_id)))
    }

    /// Returns the key that lets `bank` use the prefix of `deposit_id` only once.
    pub(super) fn from_deposit_id_prefix(bank: BankId, deposit_id: &Digest) -> Self {
        let prefix = &deposit_id.0[..Deposit::UNIQUE_ID_BYTES];
        Self::from_operation_id(&hash_value("septet/deposit-prefix-index/v1", &(bank, prefix)))
    }

    /// Returns the key that marks `nullifier` as spent.
    pub fn from_nullifier(nullifier: &Nullifier) -> Self {
        Self(truncate_hash(nullifier.0.as_bytes()) & !1)
    }

    /// Returns the key under which a court finds the operation with `tag`. The circuits compute a tag as they compute a
    /// nullifier, so both have one kind of key.
    pub fn from_tracing_tag(tag: &TracingTag) -> Self {
        Self::from_nullifier(&Nullifier(tag.0))
    }

    /// Returns the key of the opening of `account`, whose body has the account's tracing point.
    pub fn from_opening(account: &AccountId) -> Self {
        Self::from_operation_id(&hash_value("septet/opening-index/v1", account))
    }

    /// Returns the key that marks `account` as registered.
    pub fn from_account(account: &AccountId) -> Self {
        Self(truncate_hash(&hash_value("septet/account-index/v1", account).0) | 1)
    }

    /// Returns the key that marks the operation with this [id](crate::Operation::compute_id) as applied.
    pub fn from_operation_id(operation_id: &Digest) -> Self {
        Self(truncate_hash(&operation_id.0) | 1)
    }
}

fn truncate_hash(hash: &[u8; 32]) -> u128 {
    u128::from_be_bytes(hash.as_chunks().0[0])
}

/// What added a key to the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyOrigin {
    /// The base state of a test network.
    BaseState,
    /// An entry of the ledger.
    Entry(Sequence),
}

impl KeyOrigin {
    /// Returns the entry that added the key, if one did.
    pub fn to_sequence(self) -> Option<Sequence> {
        match self {
            Self::BaseState => None,
            Self::Entry(sequence) => Some(sequence),
        }
    }
}

/// The keys of all earlier blocks. Execution makes one lookup call per block.
pub trait LedgerIndex {
    /// A failure of the lookup or of the block's execution.
    type Error: From<BlockError>;

    /// Returns the origin of each of `keys` that is present.
    fn find_keys(&self, keys: &[IndexKey]) -> Result<Vec<Option<KeyOrigin>>, Self::Error>;
}

impl LedgerIndex for BTreeMap<IndexKey, Sequence> {
    type Error = BlockError;

    fn find_keys(&self, keys: &[IndexKey]) -> Result<Vec<Option<KeyOrigin>>, BlockError> {
        Ok(keys.iter().map(|key| self.get(key).copied().map(KeyOrigin::Entry)).collect())
    }
}
